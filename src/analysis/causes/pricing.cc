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
using enum Replay::Depth;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;

bool is_of_load(const Finding& finding) { return finding.kind >= Kind::kGrowsToRegrid; }

// The time of the steps that a cause touched, or of all if ranks can run ahead.
double time_ns(const Replay& replay, const Cause& cause) {
  if (!replay.has_barriers()) return replay.play_ns();
  std::vector<double> weights(replay.planes());
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i)
      weights[removal.planes[i]] = std::max(weights[removal.planes[i]], removal.weights[i]);
  }
  return replay.play_ns(1, weights);
}

// Whether it is in the replay or taken away, it is left so.
double saving_ns(Replay& replay, const Cause& cause, bool is_taken) {
  const double now_ns = time_ns(replay, cause);
  is_taken ? replay.put_back(cause, kSums) : replay.take_again(cause, kSums);
  const double other_ns = time_ns(replay, cause);
  is_taken ? replay.take_again(cause, kSums) : replay.put_back(cause, kSums);
  return std::max(is_taken ? other_ns - now_ns : now_ns - other_ns, 0.0) + cause.unplayed_ns;
}

// Each of the sharers takes on as much more, and no more can be saved than they waited.
double shared_ns(const Replay& replay, const Cause& cause, double saved_ns) {
  const double ns = saved_ns - sum(cause.by_rank(replay.sample.ranks())) / cause.sharers;
  return std::clamp(ns, 0.0, replay.waited_ns());
}

double net_saving_ns(Replay& replay, const Cause& cause, bool is_taken) {
  const double ns = saving_ns(replay, cause, is_taken);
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
  return alone_ns >= std::max(kLeastExcess * run_ns, passes ? 2 * kLargeLoss * rest_ns : 0);
}

// The most particular causes take their part first, so that no time is taken twice.
auto generality(const Cause& cause) {
  const Finding& of = cause.finding;
  const bool of_load = is_of_load(of);
  return std::tuple(of.kind >= Kind::kLingering, of_load && of.kind != Kind::kLastingDifferences,
                    of_load, of.kind == Kind::kSlowdown, of.ranks.empty(), of.touched_steps);
}

// Whether they may claim the same time, so that the split of their saving is a guess.
bool overlap(const Finding& a, const Finding& b) {
  const auto is_in_b = [&](uint32_t rank) { return std::ranges::binary_search(b.ranks, rank); };
  const bool in_field = (is_of_load(a) && b.claim) || (is_of_load(b) && a.claim);
  return &a != &b && a.steps.overlaps(b.steps) &&
         (a.column == b.column || !a.column || !b.column) &&
         (in_field || std::ranges::any_of(a.ranks, is_in_b));
}

// Takes the cause away.
void note_saving(Replay& replay, double saved_ns, double alone_ns, std::span<const Cause> all,
                 Cause& cause) {
  const Replay::Times before = replay.play();
  replay.take_again(cause, kSums);
  Finding& finding = cause.finding;
  const bool is_rough =
      (replay.is_summed() && (finding.kind == Kind::kStalls || !finding.claim)) ||
      std::ranges::any_of(all, [&](const Cause& of) { return overlap(finding, of.finding); });
  const Saving played = replay.saving(before, replay.play(), is_rough);
  finding.masked = alone_ns > 2 * saved_ns;
  // Whatever was joined to it, its steps cannot take less than none.
  if (finding.is_interference())
    saved_ns = std::min(saved_ns, finding.work_ns * finding.touched_steps);
  finding.lost_ns = saved_ns;
  finding.less_ns = may_be_rhythm(replay, finding) ? saved_ns : std::min(played.less_ns, saved_ns);
  const bool keeps_the_work = cause.must_be_shared || is_of_load(finding);
  const double most_ns = keeps_the_work ? replay.waited_ns() : before[0] + cause.unplayed_ns;
  finding.more_ns = std::min(played.more_ns, std::max(most_ns - saved_ns, 0.0));
  if (finding.shared_ns)
    finding.shared_ns = cause.must_be_shared ? saved_ns : shared_ns(replay, cause, saved_ns);
}

}  // namespace

bool may_be_rhythm(const Replay& replay, const Finding& finding) {
  return replay.series.in_ticks() && finding.kind == Kind::kMovingLoad;
}

void price_last(Replay& replay, Cause& cause) {
  cause.finding.lost_ns = net_saving_ns(replay, cause, true);
  if (cause.sharers > 0) cause.finding.shared_ns = cause.finding.lost_ns;
}

void drop_slight_causes(Replay& replay, std::vector<Cause>& causes) {
  if (causes.empty()) return;
  for (Cause& cause : causes) cause.unplayed_ns = cause.finding.lost_ns;
  const double rest_ns = replay.play_ns() - Levels::even_ns(replay);
  // One that is put back may hide those that were judged before it.
  for (size_t before = 0; std::exchange(before, causes.size()) != causes.size();) {
    for (auto cause = causes.begin(); cause != causes.end();) {
      price_last(replay, *cause);
      const bool slight = !is_worth_telling(replay, *cause, cause->finding.lost_ns, rest_ns);
      if (slight) replay.put_back(*cause);
      cause = slight ? causes.erase(cause) : cause + 1;
    }
  }
}

double price(Replay& replay, std::vector<Cause>& causes) {
  std::ranges::stable_sort(causes, {}, generality);
  const size_t rest = !causes.empty() && causes.back().finding.kind >= Kind::kLingering ? 1 : 0;
  take_as_told(replay, std::span(causes).first(causes.size() - rest));
  std::vector<double> alone;
  for (auto cause = causes.begin(); cause != causes.end() - rest;) {
    const double ns = net_saving_ns(replay, *cause, true);
    const bool is_void = !cause->plain && !cause->finding.is_interference() &&
                         2 * ns < kLeastSaving * replay.series.recorded_ns;
    is_void ? replay.put_back(*cause, kSums) : alone.push_back(ns);
    cause = is_void ? causes.erase(cause) : cause + 1;
  }
  const std::span fixed = std::span(causes).first(alone.size());
  for (const Cause& cause : fixed) replay.put_back(cause, kSums);
  for (size_t next = 0; next < fixed.size(); ++next) {
    std::vector<double> savings(fixed.size());
    size_t best = next;
    // Named ranks are the surer finding and the easier fix, so load in general counts half.
    const auto worth = [&](size_t i) {
      return (savings[i] + kTieBreak * alone[i]) / (is_of_load(fixed[i].finding) ? 2 : 1);
    };
    for (size_t i = next; i < fixed.size(); ++i) {
      savings[i] = fixed.size() == 1 ? alone[i] : net_saving_ns(replay, fixed[i], false);
      if (worth(i) > worth(best)) best = i;
    }
    note_saving(replay, savings[best], alone[best], fixed, fixed[best]);
    std::swap(fixed[next], fixed[best]);
    std::swap(alone[next], alone[best]);
  }
  const double even_ns = Levels::even_ns(replay);
  const double left_ns = std::max(replay.play_ns() - even_ns, 0.0);
  if (rest == 0) return left_ns;
  Finding& finding = causes.back().finding;
  const Saving all = replay.saving_of_all(even_ns);
  std::tie(finding.lost_ns, finding.less_ns, finding.more_ns) =
      std::tuple(all.ns, all.less_ns, all.more_ns);
  if (2 * all.ns >= kLargeLoss * replay.series.recorded_ns) return 0;
  causes.pop_back();  // The other fixes have taken most of it.
  return left_ns;
}

}  // namespace laggard::analysis
