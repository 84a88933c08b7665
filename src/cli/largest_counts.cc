#include "cli/largest_counts.h"

#include <fmt/format.h>

#include "model/sequences.h"
#include "model/text.h"
#include "query/counts.h"
#include "query/describe.h"

namespace laggard::cli {
namespace {

constexpr const char* kColumns = "{:<13} {:>12}  {:<24} {:>14}  {}\n";

std::string line_of(const Batch& batch, const query::List& list, bool json) {
  const StepRange steps = list.steps;
  const Tally& tally = list.tally;
  const std::string& name = batch.trace.counts()[*list.column];
  if (list.folded) {
    return json ? fmt::format(
                      R"({{"first_step":{},"steps":{},"count":{},"ranks":[],"n":[],"sum":null}})"
                      "\n",
                      steps.first, steps.count, query::json_string(name))
                : fmt::format(kColumns, to_text(steps), begin_text(batch.trace, steps),
                              printable(name), "unknown", "the trace had no room for it here");
  }
  const std::vector<RankValue> largest = filtered(
      tally.slowest(), [&](const RankValue& of) { return batch.selection.has_rank(of.rank); });
  if (largest.empty()) return {};
  if (json) {
    return fmt::format(R"({{"first_step":{},"steps":{},"count":{},"ranks":[{}],"n":[{}],"sum":{}}})"
                       "\n",
                       steps.first, steps.count, query::json_string(name),
                       fmt::join(mapped(largest, [](RankValue of) { return of.rank; }), ","),
                       fmt::join(mapped(largest, [](RankValue of) { return of.ns; }), ","),
                       tally.sum_ns);
  }
  const auto entry_text = [](RankValue of) { return fmt::format("{}: {}", of.rank, of.ns); };
  return fmt::format(kColumns, to_text(steps), begin_text(batch.trace, steps), printable(name),
                     fmt::format("{:.1f}", static_cast<double>(tally.sum_ns) / list.running_ranks),
                     fmt::join(mapped(largest, entry_text), ", "));
}

}  // namespace

std::string heading_of_counts() {
  return fmt::format(kColumns, "Steps", "Elapsed", "Count", "Mean", "Largest (rank: number)");
}

std::string lists_of_counts(const Batch& batch, bool json) {
  const query::Window& first = batch.windows.front();
  if (!first.saved()) {
    return json ? ""
                : fmt::format("{:<13} {:>12}  {}\n", to_text(first.steps),
                              begin_text(batch.trace, first.steps), gap_text(*first.gap));
  }
  std::string text;
  query::for_each_list_of_counts(
      batch.trace, batch.windows, batch.selection.steps,
      mapped(indexes(batch.trace.counts().size()), std::identity()),
      [&](const query::List& list) { text += line_of(batch, list, json); });
  return text;
}

}  // namespace laggard::cli
