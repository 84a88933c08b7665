// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using enum Replay::Depth;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;
// Widened windows hide up to so many times the imbalance that they show, and of stalls so many
// times as much as of noise.
constexpr double kMostHidden = 1.75;
constexpr double kStallsHideMore = 3;

bool is_of_load(const Finding& finding) { return finding.kind >= Kind::kGrowsToRegrid; }

// What it costs that each of the sharers takes on as much more. One group among several may have
// time to spare for that.
double sharing_ns(const Replay& replay, const Cause& cause, bool taken) {
  if (cause.sharers >= replay.rank_count())
    return sum(cause.by_rank(replay.sample.ranks())) / cause.sharers;
  const Replay::Change own = replay.shifted(cause, 1);
  const auto with_share = [&](float share) {
    return replay.play_ns([&](size_t plane, size_t phase, std::span<float> ns) {
      std::vector<float> extra(ns.size());
      own(plane, phase, extra);
      const auto each_ns = share * static_cast<float>(sum(extra) / cause.sharers);
      for (const uint32_t rank : cause.peers->ranks)
        ns[rank] += each_ns - (taken ? 0 : extra[rank]);
    });
  };
  return with_share(1) - with_share(0);
}

// No more can be saved than they waited. Where work varies at random, the slowest takes `over_mean`
// times as long for its part.
double shared_ns(const Replay& replay, const Cause& cause, bool taken, double saved_ns,
                 double over_mean = 1) {
  return std::clamp(saved_ns - over_mean * sharing_ns(replay, cause, taken), 0.0,
                    replay.waited_ns());
}

// What each would save by itself. They are all in the replay, or all taken away, and are left so.
std::vector<double> net_savings_ns(const Replay& replay, std::span<const Cause> causes,
                                   bool taken) {
  const double loose_ns = replay.has_barriers() || causes.empty() ? 0 : replay.play_ns();
  return query::parallel_map(causes.size(), [&](size_t i) {
    const Cause& cause = causes[i];
    // Only the steps that it touched count, unless ranks can run ahead.
    std::vector<double> weights(replay.planes());
    for (const Removal& removal : cause.removals) {
      for (size_t k = 0; k < removal.planes.size(); ++k)
        weights[removal.planes[k]] = std::max(weights[removal.planes[k]], removal.weights[k]);
    }
    const float sign = taken ? 1 : -1;
    const Replay::Change change = replay.shifted(cause, sign);
    const double more_ns = replay.has_barriers()
                               ? replay.play_ns(1, weights, change) - replay.play_ns(1, weights)
                               : replay.play_ns(change) - loose_ns;
    const double ns = std::max(sign * more_ns, 0.0) + cause.unplayed_ns;
    return cause.must_be_shared ? shared_ns(replay, cause, taken, ns) : ns;
  });
}

bool is_worth_telling(const Replay& replay, const Cause& cause, double rest_ns) {
  const Finding& finding = cause.finding;
  const double alone_ns = finding.lost_ns;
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
  const bool lasts =
      of.kind != Kind::kStalls && of.period == 0 && 2 * of.touched_steps >= of.steps.count;
  return std::tuple(is_of_load(of) && of.kind != Kind::kLastingDifferences, is_of_load(of),
                    of.kind == Kind::kSlowdown, of.claim && lasts, of.ranks.empty(),
                    of.touched_steps);
}

// Whether they may claim the same time, so that the split of their saving is a guess.
bool overlap(const Finding& a, const Finding& b) {
  const auto holds = [](const Finding& all, const Finding& some) {
    return (is_of_load(all) && some.claim) ||
           (all.kind == Kind::kSlowdown && some.kind == Kind::kStalls);
  };
  const bool in_field = holds(a, b) || holds(b, a);
  return &a != &b && a.steps.overlaps(b.steps) &&
         (a.column == b.column || !a.column || !b.column) &&
         (in_field || std::ranges::any_of(a.ranks, [&](uint32_t of) { return b.names(of); }));
}

// Notes what each saves when all the others are fixed.
void price_alone(const Replay& replay, std::span<Cause> causes) {
  for (size_t i = 0; const double ns : net_savings_ns(replay, causes, true)) {
    if (causes[i].sharers > 0) causes[i].finding.shared_ns = ns;
    causes[i++].finding.lost_ns = ns;
  }
}

// Puts back those that are dropped. Each may hide some of the others, so those are judged again.
void drop_unless(Replay& replay, std::vector<Cause>& causes, Replay::Depth depth,
                 const std::function<bool(const Cause&)>& stays) {
  const auto drop = [&](const Cause& cause) {
    if (stays(cause)) return false;
    replay.put_back(cause, depth);
    return true;
  };
  do price_alone(replay, causes);
  while (std::erase_if(causes, drop) > 0);
}

// Takes away the one that saves most, and moves it to the front. Each one's `lost_ns` must be what
// it saves when all the others are fixed.
Saving take_best(Replay& replay, std::span<Cause> causes) {
  const std::vector<double> savings = causes.size() == 1 ? std::vector{causes[0].finding.lost_ns}
                                                         : net_savings_ns(replay, causes, false);
  // Named ranks are the surer finding and the easier fix, so load in general counts half.
  const size_t best = std::ranges::max(indexes(causes.size()), {}, [&](size_t i) {
    const Finding& of = causes[i].finding;
    return (savings[i] + kTieBreak * of.lost_ns) / (is_of_load(of) ? 2 : 1);
  });
  std::swap(causes[0], causes[best]);
  Finding& finding = causes[0].finding;
  const double ns = savings[best];
  finding.masked = finding.lost_ns > 2 * ns;
  const Replay::Times before = replay.play();
  replay.take_again(causes[0], kSums);
  // What all ranks lose does not depend on who waits for whom.
  if (finding.kind == Kind::kTurns || finding.kind == Kind::kSlowdown)
    return {ns, ns, ns + finding.more_ns};
  if (finding.kind == Kind::kStalls && replay.is_summed()) return {ns};  // See add_hidden().
  const Saving played = replay.saving(before, replay.play());
  const Saving saving = {ns, std::max(ns + played.least_ns - played.ns, 0.0),
                         ns + played.most_ns - played.ns};
  // Ticks need not show that ranks meet between two causes. Then neither hides the other, and the
  // waiting for that is what the replay lacks.
  if (!replay.series.in_ticks() || !finding.masked) return saving;
  return saving.holding({std::min(finding.lost_ns, ns + replay.unplayed_ns())});
}

// Widened windows hide part of the stalls and the noise, but not the waiting for them. Far more
// waiting than they show may be for something else, such as a delay inside a wait, so it only
// raises the range's top. They do not show how far a stall spreads among neighbours either.
void add_hidden(const Replay& replay, std::span<const Cause> causes, std::span<Saving> savings,
                Saving& left) {
  auto stalls =
      filtered(indexes(causes.size()), [&](size_t i) { return causes[i].kind() == Kind::kStalls; });
  // Most is hidden of those that fall on any rank.
  const auto is_of_set = [&](size_t i) { return causes[i].finding.claim.has_value(); };
  if (!std::ranges::all_of(stalls, is_of_set)) std::erase_if(stalls, is_of_set);
  const double stalls_ns = sum_of(stalls, [&](size_t i) { return savings[i].ns; });
  const double noise_ns = replay.series.is_unlisted() ? left.ns : 0;
  const double hidden_ns = replay.unplayed_ns();
  if (hidden_ns > kMostHidden * (stalls_ns + noise_ns)) {
    const double times = replay.has_barriers() ? 1 : std::max(hidden_ns / (stalls_ns + 1), 1.0);
    for (const size_t i : stalls) savings[i].most_ns += times * savings[i].ns;
    if (stalls.empty() && noise_ns > 0) left.most_ns += hidden_ns;
    return;
  }
  const auto add = [&](double weight_ns, Saving& to) {
    const double ns = hidden_ns * weight_ns / (kStallsHideMore * stalls_ns + noise_ns + 1);
    to = {to.ns + ns, to.least_ns + ns / 2, to.most_ns + ns};
  };
  for (const size_t i : stalls) add(kStallsHideMore * savings[i].ns, savings[i]);
  if (noise_ns >= kLargeLoss * replay.series.recorded_ns) add(noise_ns, left);
  // What seems to be left may be no more than the stalls' thin ends.
  if (stalls_ns > 2 * noise_ns && noise_ns > 0) left.least_ns = 0;
}

// Load that climbs and falls is evened out with its noise. Its calmest steps bound that.
double uneven_at_rest_ns(const Replay& replay, const Finding& finding) {
  const auto uneven_ns = [&](size_t of) { return replay.load(of, finding.column).imbalance_ns(); };
  return quantile(replay.by_plane(uneven_ns), kRestQuantile) * replay.counted_steps();
}

// The words give all of a shared rank to one set, and name only some of the ranks whose work must
// be dealt out. The fit knows better.
bool needs_fit(std::span<const Cause> all) {
  return std::ranges::any_of(all, [&](const Cause& one) {
    return !one.other.empty() &&
           (one.must_be_shared || std::ranges::any_of(all, [&](const Cause& of) {
              return !of.other.empty() && overlap(one.finding, of.finding);
            }));
  });
}

// Widens each set's range by its other reading. The words also take a set's own noise, so the
// figure is the fit's, as far as a range of twofold can hold both.
void hold_other_readings(Replay& replay, std::span<Cause> causes, bool by_fit,
                         std::span<Saving> savings) {
  if (std::ranges::all_of(causes, [](const Cause& of) { return of.other.empty(); })) return;
  for (const Cause& cause : causes) replay.put_back(cause, kSums);
  for (size_t i = 0; i < causes.size(); ++i) {
    if (const double ns = savings[i].ns; !causes[i].other.empty()) {
      causes[i].removals.swap(causes[i].other);
      const double other_ns = net_savings_ns(replay, causes.subspan(i, 1), false)[0];
      savings[i] =
          by_fit ? savings[i].holding({other_ns})
                 : Saving{std::clamp(other_ns, ns / kRoughly, ns * kRoughly)}.holding(savings[i]);
    }
    replay.take_again(causes[i], kSums);
  }
}

}  // namespace

bool may_be_rhythm(const Replay& replay, const Finding& finding) {
  return replay.series.in_ticks() && finding.kind == Kind::kMovingLoad;
}

void drop_slight_causes(Replay& replay, std::vector<Cause>& causes) {
  if (causes.empty()) return;
  for (Cause& cause : causes) cause.unplayed_ns = cause.finding.lost_ns;
  const double rest_ns = replay.uneven_ns();
  drop_unless(replay, causes, kValues,
              [&](const Cause& of) { return is_worth_telling(replay, of, rest_ns); });
}

Leftover price(Replay& replay, std::vector<Cause>& causes) {
  const auto is_rest = [](const Cause& of) { return of.finding.kind >= Kind::kLingering; };
  std::vector<Cause> rest = filtered(causes, is_rest);
  std::erase_if(causes, is_rest);
  std::ranges::stable_sort(causes, {}, generality);
  const double all_ns = replay.play_ns();
  for (Cause& cause : causes) take_as_told(replay, cause);
  const bool by_fit = needs_fit(causes);
  for (Cause& cause : causes) {
    if (!by_fit || cause.other.empty()) continue;
    replay.put_back(cause, kSums);
    cause.removals.swap(cause.other);
    replay.take_again(cause, kSums);
  }
  drop_unless(replay, causes, kSums, [&](const Cause& of) {
    return of.plain || of.finding.is_interference() ||
           2 * of.finding.lost_ns >= kLeastSaving * replay.series.recorded_ns;
  });
  for (const Cause& cause : causes) replay.put_back(cause, kSums);
  std::vector<Saving> savings;
  while (savings.size() < causes.size())
    savings.push_back(take_best(replay, std::span(causes).subspan(savings.size())));
  // No sharp line parts the noise from stalls, from load that moves, or from what all ranks have in
  // long steps.
  const bool borders_noise = std::ranges::any_of(causes, [](const Cause& of) {
    return of.finding.ranks.empty() &&
           (of.kind() == Kind::kStalls || of.kind() == Kind::kSlowdown || is_of_load(of.finding));
  });
  Saving left = replay.saving_of_all();
  if (replay.is_summed()) add_hidden(replay, causes, savings, left);
  left = replay.rough(left, !replay.is_summed() && !borders_noise).at_most(replay.waited_ns());
  const double left_ns = replay.uneven_ns();
  const bool is_noisy = !rest.empty() && rest.back().kind() == Kind::kNoise;
  const double over_mean = is_noisy ? 1 + left_ns / (replay.play_ns() - left_ns + 1) : 1;
  Leftover leftover = examine_leftover(replay);
  hold_other_readings(replay, causes, by_fit, savings);
  for (size_t i = 0; i < causes.size(); ++i) {
    Cause& cause = causes[i];
    Finding& finding = cause.finding;
    // Load that moves takes some of the noise with it, and noise that cannot be seen hides a set.
    const double noise_ns =
        finding.kind == Kind::kGrowsToRegrid ? uneven_at_rest_ns(replay, finding) : 0;
    const bool is_in_noise =
        finding.ranks.empty()
            ? is_of_load(finding) && left.ns + noise_ns > kYardstickQuantile * savings[i].ns
            : replay.series.is_unlisted() && left.ns > 2 * savings[i].ns;
    const bool is_rough =
        is_in_noise ||
        (replay.is_summed() &&
         (finding.kind == Kind::kStalls || is_of_load(finding) || !finding.claim)) ||
        std::ranges::any_of(causes, [&](const Cause& of) { return overlap(finding, of.finding); });
    Saving saving = replay.rough(savings[i], !is_rough);
    if (may_be_rhythm(replay, finding)) saving.least_ns = 0;
    // Whatever was joined to it, its steps cannot take less than none.
    if (finding.is_interference()) saving = saving.at_most(finding.work_ns * finding.touched_steps);
    const bool keeps_the_work = cause.must_be_shared || is_of_load(finding);
    finding.set_saving(
        saving.at_most(keeps_the_work ? replay.waited_ns() : all_ns + cause.unplayed_ns));
    if (finding.shared_ns)
      finding.shared_ns = cause.must_be_shared
                              ? finding.lost_ns
                              : shared_ns(replay, cause, true, finding.lost_ns, over_mean);
  }
  // Causes that were dropped may have left a large loss behind.
  if (rest.empty() && left.ns >= kLargeLoss * replay.series.recorded_ns &&
      (causes.empty() || !replay.series.in_ticks()))
    rest.push_back(new_cause(replay, {Kind::kLingering}, replay.groups.data()));
  // The other fixes may have taken most of the rest.
  if (rest.empty() || 2 * left.ns < kLargeLoss * replay.series.recorded_ns) return leftover;
  causes.emplace_back(std::move(rest.back())).finding.set_saving(left);
  return {};
}

}  // namespace laggard::analysis
