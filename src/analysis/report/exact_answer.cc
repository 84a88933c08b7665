// What a report can say before it has decoded a value.
#include <fmt/ranges.h>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"
#include "model/sequences.h"

namespace laggard::analysis {

std::string exact_answer(const query::Trace& trace, const Series& totals) {
  if (totals.work.max_ns == 0 || trace.ranks() == 1) return "";
  const auto imbalance_ns = [&](size_t of) { return totals.regions[of].imbalance_ns(); };
  auto columns = filtered(work_columns(trace), [&](size_t of) { return imbalance_ns(of) > 0; });
  std::ranges::stable_sort(columns, std::greater{}, imbalance_ns);
  const auto places = mapped(first_of(columns, kMostListed), [&](size_t of) {
    return fmt::format("{} in {}", duration_text(imbalance_ns(of)), region_text(trace, of));
  });
  std::string text = fmt::format(
      "The exact sums first: in {}, the mean process worked for {}, and the slowest of each {} for "
      "{} more.",
      count_text(totals.saved_steps, "step"), duration_text(totals.work.mean_ns),
      has_widened_windows(trace, totals.steps) ? "step or window" : "step",
      duration_text(totals.work.imbalance_ns()));
  // A region that only one group runs is uneven over all ranks, and that tells nothing.
  if (!places.empty() && trace.groups().size() == 1)
    text += fmt::format(" Region by region, that is {}{}.", fmt::join(places, ", "),
                        places.size() < columns.size() ? ", and less elsewhere" : "");
  return to_terminal(Section{"", {text + " The causes follow."}});
}

}  // namespace laggard::analysis
