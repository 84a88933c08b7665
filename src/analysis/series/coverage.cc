#include "analysis/series/coverage.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "analysis/wording/figures.h"
#include "model/sequences.h"
#include "query/describe.h"

namespace laggard::analysis {

std::vector<std::string> describe_gaps(const query::Trace& trace, StepRange selected,
                                       std::span<const Unreadable> unreadable) {
  constexpr size_t kShown = 3;
  std::map<std::string_view, std::vector<StepRange>> by_cause;
  for (const query::Window& window : trace.windows(selected)) {
    if (!window.saved()) by_cause[window.gap->explanation()].push_back(window.steps);
  }
  for (const Unreadable& part : unreadable)
    by_cause["their block is damaged or out of reach"].push_back(part.steps);

  std::vector<std::string> sentences;
  for (const auto& [cause, gaps] : by_cause) {
    uint64_t steps = 0;
    std::vector<std::string> places;
    for (const StepRange& gap : gaps) {
      steps += gap.count;
      if (places.size() <= kShown) places.push_back(places.size() < kShown ? to_text(gap) : "...");
    }
    sentences.push_back(fmt::format("Gap of {} ({}), left out of every figure: {}.",
                                    count_text(steps, "step"), fmt::join(places, ", "), cause));
  }
  if (!trace.ended()) {
    sentences.emplace_back(
        "The run is unfinished: it is still going, or was killed and not closed.");
  } else if (trace.end()->how() == format::End::STATUS_UNKNOWN) {
    sentences.emplace_back("The status of some processes is unknown, so they may have failed.");
  } else if (trace.end()->how() != format::End::FINISHED) {
    const auto count = [&](Whereabouts::State state) -> uint32_t {
      return sum_of(trace.whereabouts(),
                    [&](const Whereabouts& of) { return of.state == state ? of.count : 0; });
    };
    const uint32_t finished = count(Whereabouts::State::kFinished);
    const uint32_t dead = count(Whereabouts::State::kDead);
    sentences.push_back(
        finished > 0 && dead > 0 && finished + dead == trace.ranks()
            ? fmt::format("Of the run's processes, {} died and {} finished.", count_text(dead),
                          count_text(finished))
            : fmt::format("The run was {} before its processes finished.", trace.state()));
  }
  if (trace.ended() && trace.end()->may_lack_windows()) {
    sentences.emplace_back(
        "The trace was made without the word of two stores, so saved steps may be missing.");
  }
  if (const std::string clocks = query::clocks_text(trace); !clocks.empty())
    sentences.push_back("Clocks: " + clocks + '.');
  for (const std::string& flaw : trace.damage()) sentences.push_back("Damage: " + flaw);
  return sentences;
}

std::string describe_folding(const query::Trace& trace, StepRange steps) {
  const size_t count = std::ranges::count_if(
      indexes(trace.regions().size()), [&](size_t of) { return trace.may_have_folded(of, steps); });
  if (count == 0) return "";
  return fmt::format(
      "There are more regions than a block can name, so {} were at times summed with others. "
      "Their own figures are lower bounds.",
      count_text(count));
}

bool has_widened_windows(const query::Trace& trace, StepRange steps) {
  const Range<size_t> blocks = trace.blocks(steps);
  return std::ranges::any_of(indexes(blocks.first, blocks.end()), [&](size_t index) {
    const query::Block& block = trace.block(index);
    const auto is_widened = [&](StepRange of) { return of.count > 1 && of.overlaps(steps); };
    return block.shape.windows.size() < block.times.size() &&
           std::ranges::any_of(block.shape.windows, is_widened);
  });
}

std::vector<std::string> list_damage(const query::Trace& trace,
                                     std::span<const Unreadable> unreadable) {
  std::vector<std::string> complaints = trace.damage();
  for (const Unreadable& part : unreadable) complaints.push_back(part.complaint);
  return complaints;
}

bool complain_of_damage(const query::Trace& trace, std::span<const Unreadable> unreadable) {
  // Whoever opened the trace has warned of the rest.
  for (const Unreadable& part : unreadable) fmt::print(stderr, "laggard: {}\n", part.complaint);
  return !list_damage(trace, unreadable).empty();
}

}  // namespace laggard::analysis
