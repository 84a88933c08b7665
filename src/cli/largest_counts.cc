#include "cli/largest_counts.h"

#include <fmt/format.h>

#include "model/sequences.h"
#include "model/text.h"
#include "query/block_reader.h"
#include "query/describe.h"

namespace laggard::cli {
namespace {

constexpr const char* kColumns = "{:<13} {:>12}  {:<24} {:>14}  {}\n";

std::string line_of(const Batch& batch, StepRange steps, const std::string& name,
                    const Tally& tally, bool json) {
  const std::vector<RankValue> largest = filtered(tally.slowest(), [&](const RankValue& of) {
    return batch.selection.has_rank(of.rank) && batch.trace.presence().has(of.rank, steps.first);
  });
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
  return fmt::format(
      kColumns, to_text(steps), begin_text(batch.trace, steps), printable(name),
      fmt::format("{:.1f}", static_cast<double>(tally.sum_ns) / batch.trace.mean_running(steps)),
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
  const std::vector<std::string>& names = batch.trace.block(first.block).shape.counts;
  const CountTallies tallies = query::read_summary(batch.trace, first.block).counts;
  std::string text;
  const auto add = [&](StepRange steps, const Tallies& all, size_t plane) {
    for (size_t count = 0; count < all.regions(); ++count)
      text += line_of(batch, steps, names[count], all.at(plane, count), json);
  };
  for (const query::Window& window : batch.windows) {
    add(window.steps, tallies.windows, window.plane);
    const StepRange inside =
        window.steps.count > 1 ? window.steps.within(batch.selection.steps) : StepRange{};
    for (uint64_t step = inside.first; step < inside.end(); ++step)
      add({step, 1}, tallies.steps, window.step_plane + (step - window.steps.first));
  }
  return text;
}

}  // namespace laggard::cli
