#include "query/rank_sums.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "model/error.h"
#include "model/sequences.h"
#include "query/block_reader.h"
#include "query/history.h"

namespace laggard::query {
namespace {

// The most that a rank worked in each column in one step. Empty unless that has a saved window of
// its own.
std::map<size_t, int64_t> most_work_ns(const Trace& trace, uint64_t step) {
  const Window& window = trace.windows({step, 1})[0];
  std::map<size_t, int64_t> most;
  if (!window.saved() || window.steps.count > 1) return most;
  const BlockReader reader(trace, window.block);
  const std::vector<StepRange>& planes = reader.block().shape.windows;
  const size_t plane = std::ranges::find(planes, window.steps) - planes.begin();
  for (size_t region = 0; const size_t column : reader.block().columns) {
    const int64_t ns = reader.summary().windows.at(plane, region++).max_ns();
    if (trace.regions()[column].kind == RegionKind::kWork) most[column] = ns;
  }
  return most;
}

// Work after the last end of a step makes one more, in which the other ranks missed nothing. It
// lacks most of the work of the step before.
bool ends_in_output(const Trace& trace) {
  const auto just_left = [&](const Departure& of) {
    return !of.broke_off() && of.step + 1 == trace.steps();
  };
  if (trace.steps() < 2 || std::ranges::none_of(trace.departures(), just_left)) return false;
  std::map<size_t, int64_t> last = most_work_ns(trace, trace.steps() - 1);
  if (last.empty()) return false;
  int64_t usual_ns = 0, shared_ns = 0;
  for (const auto& [column, ns] : most_work_ns(trace, trace.steps() - 2)) {
    usual_ns += ns;
    shared_ns += std::min(ns, last[column]);
  }
  return 2 * shared_ns < usual_ns;
}

// How much of the saved run has passed at each of its steps. A tick counts by its length, which
// grows with the run's age. The program's own steps count alike, each by their mean length.
class Progress {
 public:
  Progress(const Trace& trace, std::span<const Window> windows) : trace_(trace), windows_(windows) {
    double own_steps = 0, own_ns = 0;
    for (const Window& window : windows) {
      if (!window.saved() || has_ticks(window)) continue;
      own_steps += static_cast<double>(window.steps.count);
      own_ns += wall_ns(trace.times(window));
    }
    own_step_ns_ = own_ns > 0 ? own_ns / own_steps : 1;
    for (const Window& window : windows)
      before_.push_back(before_.back() + length_of(window, window.steps.count));
  }

  double whole() const { return before_.back(); }

  // A rank fills all of its last step, and on average half of its last tick.
  double of_rank(uint32_t rank) const {
    const uint64_t end = trace_.presence().end_of(rank);
    if (end == Presence::kNoEnd || end == 0) return at(end);
    const std::span<const Window> last = trace_.windows({end - 1, 1});
    return !last.empty() && has_ticks(last[0]) ? std::midpoint(at(end - 1), at(end)) : at(end);
  }

 private:
  static double wall_ns(std::span<const StepTime> times) {
    return static_cast<double>(sum_of(times, &StepTime::wall_ns));
  }
  bool has_ticks(const Window& window) const {
    return window.saved() && trace_.block(window.block).cut() == Cut::kClock;
  }
  // That of its first steps.
  double length_of(const Window& window, uint64_t steps) const {
    if (has_ticks(window)) return wall_ns(trace_.times(window).first(steps));
    if (steps > 0 && window.steps.first + steps == trace_.steps() && ends_in_output_) --steps;
    return window.saved() ? own_step_ns_ * static_cast<double>(steps) : 0;
  }
  double at(uint64_t step) const {
    const auto window = std::ranges::partition_point(
        windows_, [&](const Window& of) { return of.steps.end() <= step; });
    if (window == windows_.end()) return whole();
    return before_[window - windows_.begin()] +
           length_of(*window, step - std::min(step, window->steps.first));
  }

  const Trace& trace_;
  std::span<const Window> windows_;
  bool ends_in_output_ =
      !windows_.empty() && windows_.back().steps.end() == trace_.steps() && ends_in_output(trace_);
  double own_step_ns_ = 1;
  std::vector<double> before_ = {0};  // For each window, and for the end.
};

// Whether those are ticks, and nobody waited in the later half of them before the first rank left.
bool ran_apart(const Trace& trace, StepRange chosen) {
  uint64_t end = chosen.end();
  for (const Departure& departure : trace.departures()) {
    if (departure.step > chosen.first) end = std::min(end, departure.step);
  }
  if (end < chosen.first + 3) return false;
  const uint64_t middle = std::midpoint(chosen.first, end);
  const StepRange steps = {middle, end - 1 - middle};
  if (!std::ranges::all_of(trace.windows(steps), &Window::saved)) return false;
  const Range<size_t> blocks = trace.blocks(steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    const BlockReader reader(trace, block);
    if (reader.block().cut() == Cut::kSteps) return false;
    const std::vector<StepRange>& planes = reader.block().shape.windows;
    for (size_t region = 0; region < reader.block().columns.size(); ++region) {
      if (trace.regions()[reader.block().columns[region]].kind != RegionKind::kWait) continue;
      for (const size_t plane : indexes(planes.size())) {
        if (steps.overlaps(planes[plane]) &&
            reader.summary().windows.at(plane, region).max_ns() > 0)
          return false;
      }
    }
  }
  return true;
}

// A rank that left early had no less work for that, so it goes by the part in which it ran. Not so
// one that went at its own pace and finished: it had done all of its work.
void make_up_for_absence(const Trace& trace, const Selection& selection,
                         std::span<double> sums_ns) {
  if (trace.departures().empty()) return;
  const Progress progress(trace, trace.windows(selection.steps));
  std::vector<bool> is_done(trace.ranks());
  if (ran_apart(trace, selection.steps.within({0, trace.steps()}))) {
    for (const Departure& departure : trace.departures()) {
      for (const RankRange& ranks : departure.ranks)
        std::fill_n(is_done.begin() + ranks.first, ranks.count, !departure.broke_off());
    }
  }
  for (size_t place = 0; const uint32_t rank : selection.rank_list()) {
    const double own = progress.of_rank(rank);
    if (own < progress.whole() && !is_done[rank])
      sums_ns[place] *= own > 0 ? progress.whole() / own : 0;
    ++place;
  }
}

// Empty unless it saves time. Only a question that reads every block anyway makes one.
std::optional<History> history_for(const Trace& trace, const Selection& selection) {
  constexpr uint64_t kLeastShareOfRun = 32;
  const StepRange steps = selection.steps.within({0, trace.steps()});
  if (selection.columns != trace.columns_of_kind(RegionKind::kWork) ||
      kLeastShareOfRun * steps.count < trace.steps() || !is_worth_a_history(trace))
    return std::nullopt;
  const bool is_all = steps.count == trace.steps() && count_of(selection.ranks) == trace.ranks();
  return is_all ? history_of(trace) : stored_history(trace);
}

}  // namespace

std::vector<double> sum_by_rank(const Trace& trace, const Selection& selection) {
  const Range<size_t> blocks = trace.blocks(selection.steps);
  std::vector<double> all_ns(trace.ranks());
  const auto add = [&](const auto& line) {
    std::ranges::transform(all_ns, line, all_ns.begin(), std::plus<double>());
  };
  const History history = history_for(trace, selection).value_or(History());
  const std::vector<size_t> inside = filtered(indexes(history.spans.size()), [&](size_t of) {
    return history.spans[of].steps.within(selection.steps) == history.spans[of].steps;
  });
  if (inside.empty()) {
    add(sum_blocks(trace, selection, blocks));
  } else if (inside.size() == history.spans.size()) {
    add(history.totals_ns);
  } else {
    for (const size_t span : inside) add(history.line(span));
    const size_t first = history.spans[inside.front()].blocks.first;
    const size_t end = history.spans[inside.back()].blocks.end();
    add(sum_blocks(trace, selection, {blocks.first, first - blocks.first}));
    add(sum_blocks(trace, selection, {end, blocks.end() - end}));
  }
  return mapped(selection.rank_list(), [&](uint32_t rank) { return all_ns[rank]; });
}

std::vector<int64_t> weights_of(const Trace& trace, Selection selection) {
  std::erase_if(selection.columns,
                [&](size_t of) { return trace.regions()[of].kind == RegionKind::kWait; });
  std::vector<double> sums_ns = sum_by_rank(trace, selection);
  make_up_for_absence(trace, selection, sums_ns);
  const double all_ns = std::reduce(sums_ns.begin(), sums_ns.end());
  if (all_ns == 0) throw Error("there are no weights: those steps and regions hold no work");
  return mapped(sums_ns, [&](double ns) {
    return std::max<int64_t>(std::llround(1000 * ns * sums_ns.size() / all_ns), 1);
  });
}

}  // namespace laggard::query
