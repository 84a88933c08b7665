// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "model/check.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;
// Among many sets, one must save this share of its excess.
constexpr double kClear = 0.4;

bool is_set(const Cause& cause) { return cause.finding.kind == Kind::kOverloaded && !cause.plain; }

// The time of the steps that a cause touched, or of all if ranks can run ahead.
double time_ns(const Replay& replay, const Cause& cause) {
  if (replay.horizon() > 1) return replay.play_ns();
  std::vector<double> weights(replay.planes());
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i)
      weights[removal.planes[i]] = std::max(weights[removal.planes[i]], removal.weights[i]);
  }
  return replay.play_ns(1, weights);
}

// The cause must be in the replay, and is left there.
double saving_ns(Replay& replay, const Cause& cause) {
  const double before_ns = time_ns(replay, cause);
  replay.take_again(cause);
  const double after_ns = time_ns(replay, cause);
  replay.put_back(cause);
  return std::max(before_ns - after_ns, 0.0) + cause.finding.lost_ns;
}

// Each of the sharers takes on as much more, and no more can be saved than they waited.
double shared_ns(const Replay& replay, const Cause& cause, double saved_ns) {
  double waited_ns = replay.series.wall_ns;
  for (const size_t column : replay.phases.pace_columns())
    waited_ns -= replay.series.regions[column].mean_ns;
  const double ns = saved_ns - sum(cause.by_rank(replay.sample.ranks())) / cause.sharers;
  return std::max(std::min(ns, waited_ns), 0.0);
}

double net_saving_ns(Replay& replay, const Cause& cause) {
  const double ns = saving_ns(replay, cause);
  return cause.must_be_shared ? shared_ns(replay, cause, ns) : ns;
}

bool is_worth_telling(const Replay& replay, const Cause& cause, double alone_ns, double rest_ns) {
  const Finding& finding = cause.finding;
  const double run_ns = replay.series.recorded_ns;
  // The scheduler's counts are facts, and mean that the timings are not the program's own.
  if (finding.is_interference() &&
      finding.excess_ns * finding.touched_steps >= kLeastExcess * run_ns)
    return true;
  if (cause.plain) return alone_ns > 0;
  if (finding.kind == Kind::kStalls)
    return alone_ns >= std::max(kLeastSaving * run_ns, kLargeLoss * rest_ns);
  if (cause.sure) return alone_ns >= kLeastSaving * run_ns;
  // Noise that lingers makes spells of its own.
  const bool passes = finding.steps.end() < replay.series.moments.back().steps.end();
  return alone_ns >= std::max(kLeastExcess * run_ns, passes ? kClear / 2 * rest_ns : 0);
}

// A few sets may hide each other. Where many do, they are slices of a load that is uneven all over,
// and is better told as that. Only those that matter in spite of the rest are causes then.
void drop_slices(Replay& replay, std::vector<Cause>& causes) {
  if (std::ranges::count_if(causes, is_set) <= ptrdiff_t{kMostCauses}) return;
  auto doubted = std::stable_partition(causes.begin(), causes.end(), std::not_fn(is_set));
  for (const Cause& cause : std::span(doubted, causes.end())) replay.put_back(cause);
  for (;; ++doubted) {
    const auto clear = std::find_if(doubted, causes.end(), [&](const Cause& of) {
      return saving_ns(replay, of) >=
             std::max(kClear * of.excess_ns, kLeastExcess * replay.series.recorded_ns);
    });
    if (clear == causes.end()) break;
    replay.take_again(*clear);
    std::iter_swap(clear, doubted);
  }
  causes.erase(doubted, causes.end());
}

// Returns what each of the rest would save if all the others were fixed.
std::vector<double> drop_slight(Replay& replay, std::vector<Cause>& causes) {
  const double rest_ns = replay.play_ns() - Levels::even_ns(replay);
  std::vector<double> alone;
  // One that is put back may hide those that were judged before it.
  for (size_t before = 0; std::exchange(before, causes.size()) != causes.size();) {
    alone.clear();
    std::erase_if(causes, [&](const Cause& cause) {
      replay.put_back(cause);
      const double ns = net_saving_ns(replay, cause);
      if (!is_worth_telling(replay, cause, ns, rest_ns)) return true;
      replay.take_again(cause);
      alone.push_back(ns);
      return false;
    });
  }
  alone.resize(causes.size());
  return alone;
}

// A fix changes how far delays overlap, so the horizon may be half or twice as long after it.
void doubt_horizon(const Replay& replay, Finding& finding) {
  const double horizon = replay.horizon();
  if (horizon == 1) return;
  const double ns = replay.play_ns();
  finding.less_ns = std::clamp(replay.play_ns(std::max(horizon / 2, 1.0), replay.weights()) - ns,
                               0.0, finding.lost_ns);
  finding.more_ns = std::max(ns - replay.play_ns(2 * horizon, replay.weights()), 0.0);
}

// The cause has just been taken away.
void note_saving(const Replay& replay, double saved_ns, double alone_ns, Cause& cause) {
  Finding& finding = cause.finding;
  finding.lost_ns = saved_ns;
  finding.masked = alone_ns > 2 * saved_ns;
  // Whatever was joined to it, its steps cannot take less than none.
  if (finding.is_interference())
    finding.lost_ns = std::min(saved_ns, finding.work_ns * finding.touched_steps);
  if (cause.sharers > 0)
    finding.shared_ns = cause.must_be_shared ? saved_ns : shared_ns(replay, cause, saved_ns);
  doubt_horizon(replay, finding);
  LAGGARD_CHECK(finding.lost_ns >= finding.less_ns);
}

}  // namespace

void price_last(Replay& replay, Cause& cause) {
  replay.put_back(cause);
  const double saved_ns = net_saving_ns(replay, cause);
  replay.take_again(cause);
  note_saving(replay, saved_ns, saved_ns, cause);
}

void price(Replay& replay, std::vector<Cause>& causes) {
  if (causes.empty()) return;
  drop_slices(replay, causes);
  std::vector<double> alone = drop_slight(replay, causes);
  for (const Cause& cause : causes) replay.put_back(cause);
  for (size_t next = 0; next < causes.size(); ++next) {
    std::vector<double> savings(causes.size());
    size_t best = next;
    const auto worth = [&](size_t i) { return savings[i] + kTieBreak * alone[i]; };
    for (size_t i = next; i < causes.size(); ++i) {
      savings[i] = causes.size() == 1 ? alone[i] : net_saving_ns(replay, causes[i]);
      if (worth(i) > worth(best)) best = i;
    }
    replay.take_again(causes[best]);
    note_saving(replay, savings[best], alone[best], causes[best]);
    std::swap(causes[next], causes[best]);
    std::swap(alone[next], alone[best]);
  }
}

}  // namespace laggard::analysis
