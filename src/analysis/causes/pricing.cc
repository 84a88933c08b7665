// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/causes/selector.h"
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

bool comes_and_goes(const Finding& finding) {
  return finding.kind == Kind::kStalls || finding.at_least ||
         (is_of_load(finding) && finding.kind != Kind::kLastingDifferences);
}

// Whether it is a set, whose other reading is its fit.
bool has_fit(const Cause& cause) { return !cause.other.empty() && cause.finding.claim; }

// The steps that each plane stands for in a cause. They may be fewer than it stands for in the run.
std::vector<double> touched_steps(const Replay& replay, const Cause& cause) {
  std::vector<double> weights(replay.planes());
  for (const Removal& removal : cause.removals) {
    for (size_t k = 0; k < removal.planes.size(); ++k)
      weights[removal.planes[k]] = std::max(weights[removal.planes[k]], removal.weights[k]);
  }
  return weights;
}

enum class Fix : bool { kRemove, kDealOut };

Fix fix_of(const Cause& cause) { return cause.must_be_shared ? Fix::kDealOut : Fix::kRemove; }

// The replay with the cause fixed, and with the cause. It may have been `taken` away already.
std::array<Replay::Change, 2> with_fix_and_without(const Replay& replay, const Cause& cause,
                                                   Fix fix, bool taken) {
  const Replay::Change back = taken ? replay.shifted(cause, 1) : Replay::Change();
  if (fix == Fix::kRemove) return {taken ? Replay::Change() : replay.shifted(cause, -1), back};
  const std::vector<uint32_t> sharers =
      cause.sharers >= replay.rank_count() ? ranks_of(replay.groups) : cause.peers->ranks;
  const auto deal_out = [=, varies = cause.varies, own = replay.shifted(cause, 1)](
                            size_t plane, size_t phase, std::span<float> ns) {
    std::vector<float> extra(ns.size());
    own(plane, phase, extra);
    const auto each_ns = static_cast<float>(sum(extra) / sharers.size());
    if (!taken) std::ranges::transform(ns, extra, ns.begin(), std::minus{});
    const auto mean_ns = static_cast<float>(varies ? mean(gather(ns, sharers)) : 0);
    for (const uint32_t rank : sharers)
      ns[rank] += each_ns * (varies ? ns[rank] / (mean_ns + 1) : 1);
  };
  return {deal_out, back};
}

// What each would save by itself, under the likeliest model. They are all in the replay, or all
// taken away.
std::vector<double> net_savings_ns(const Replay& replay, std::span<const Cause> causes,
                                   bool taken) {
  return query::parallel_map(causes.size(), [&](size_t i) {
    const Cause& cause = causes[i];
    const std::vector<double> touched = touched_steps(replay, cause);
    const auto ns =
        mapped(with_fix_and_without(replay, cause, fix_of(cause), taken), [&](auto& of) {
          return replay.has_barriers() ? replay.play_ns(replay.model(), touched, of)
                                       : replay.play_ns(of);
        });
    return std::max(ns[1] - ns[0], 0.0) + cause.unplayed_ns;
  });
}

// What one that is in the replay would save, under all the models.
Saving saving_of(const Replay& replay, const Cause& cause, Fix fix) {
  const std::vector<double> touched = touched_steps(replay, cause);
  const Saving played =
      replay.saving(replay.play({}, touched),
                    replay.play(with_fix_and_without(replay, cause, fix, false)[0], touched));
  const double ns = played.ns + cause.unplayed_ns;
  // What all ranks lose does not depend on who waits for whom.
  // But what they all lose in a wait may be one rank's slow transfer.
  const bool in_a_wait = cause.finding.column && is_wait(replay.trace, *cause.finding.column);
  if (cause.kind() == Kind::kTurns || cause.kind() == Kind::kSlowdown)
    return {ns, in_a_wait && !replay.follows_work() ? 0 : ns, ns + cause.finding.more_ns};
  return {ns, played.least_ns + cause.unplayed_ns, played.most_ns + cause.unplayed_ns};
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
  // Dealing out a load that half of the ranks have saves only half of what it costs.
  if (cause.sure) return alone_ns >= kLeastSaving * run_ns / (is_of_load(finding) ? 2 : 1);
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
  for (size_t i = 0; const double ns : net_savings_ns(replay, causes, true))
    causes[i++].finding.lost_ns = ns;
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

// Puts those first that save most at each turn. Each one's `lost_ns` must be what it saves when all
// the others are fixed.
void put_in_order(const Replay& all, std::span<Cause> causes) {
  Replay replay = all;
  for (; !causes.empty(); causes = causes.subspan(1)) {
    const std::vector<double> savings = causes.size() == 1 ? std::vector{causes[0].finding.lost_ns}
                                                           : net_savings_ns(replay, causes, false);
    // Named ranks are the surer finding and the easier fix, so load in general counts half.
    const size_t best = std::ranges::max(indexes(causes.size()), {}, [&](size_t i) {
      const Finding& of = causes[i].finding;
      return (savings[i] + kTieBreak * of.lost_ns) / (is_of_load(of) ? 2 : 1);
    });
    std::swap(causes[0], causes[best]);
    causes[0].finding.masked = causes[0].finding.lost_ns > 2 * savings[best];
    replay.take_again(causes[0], kSums);
  }
}

// What a finding would save once those before it are fixed, the same if its work is dealt out, and
// what it would if it were the only one to be fixed.
struct Price {
  Saving in_turn;
  Saving dealt_out = in_turn;
  Saving alone = in_turn;

  Price holding(const Price& other) const {
    return {in_turn.holding(other.in_turn), dealt_out.holding(other.dealt_out),
            alone.holding(other.alone)};
  }
};

// Takes them away in their order. The last price is that of the imbalance that they leave.
std::vector<Price> take_in_turn(Replay& replay, std::span<const Cause> causes) {
  std::vector<Price> prices =
      mapped(causes, [&](const Cause& of) { return Price{saving_of(replay, of, fix_of(of))}; });
  for (size_t i = 0; const Cause& cause : causes) {
    Price& price = prices[i];
    if (i++ > 0) price.dealt_out = price.in_turn = saving_of(replay, cause, fix_of(cause));
    if (cause.sharers > 0 && !cause.must_be_shared)
      price.dealt_out = saving_of(replay, cause, Fix::kDealOut);
    replay.take_again(cause, kSums);
  }
  prices.push_back({replay.saving_of_all()});
  return prices;
}

// Widened windows hide part of whatever comes and goes, but not the waiting for it. That waiting
// may be all one cause's, or none's. The figures take it for the stalls' and the noise's, unless it
// is far more than those show.
void add_hidden(const Replay& replay, std::span<const Cause> causes, std::span<Price> prices) {
  auto stalls =
      filtered(indexes(causes.size()), [&](size_t i) { return causes[i].kind() == Kind::kStalls; });
  // Most is hidden of those that fall on any rank.
  const auto is_of_set = [&](size_t i) { return causes[i].finding.claim.has_value(); };
  if (!std::ranges::all_of(stalls, is_of_set)) std::erase_if(stalls, is_of_set);
  const double stalls_ns = sum_of(stalls, [&](size_t i) { return prices[i].in_turn.ns; });
  const double noise_ns = replay.series.is_unlisted() ? prices.back().in_turn.ns : 0;
  const double hidden_ns = replay.unplayed_ns();
  const double share = hidden_ns > kMostHidden * (stalls_ns + noise_ns)
                           ? 0
                           : hidden_ns / (kStallsHideMore * stalls_ns + noise_ns + 1);
  // The slowest of each step can have taken no longer than the slowest of their window.
  const auto widest = static_cast<double>(std::ranges::max(
      mapped(replay.trace.windows(replay.series.steps),
             [](const query::Window& of) { return of.saved() ? of.steps.count : 1; })));
  for (size_t i = 0; i < prices.size(); ++i) {
    const bool is_rest = i == causes.size();
    if (!is_rest && !comes_and_goes(causes[i].finding)) continue;
    const double ns =
        std::ranges::count(stalls, i) > 0 ? kStallsHideMore * share * prices[i].in_turn.ns
        : is_rest && noise_ns >= kLargeLoss * replay.series.recorded_ns ? share * noise_ns
                                                                        : 0;
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone})
      *of = {of->ns + ns, of->least_ns,
             of->most_ns + std::max(ns, std::min(hidden_ns, (widest - 1) * of->most_ns))};
  }
}

// Ticks need not show that ranks meet between two causes. Then neither hides the other, and the
// waiting for that is what the replay lacks.
void allow_for_hidden_meetings(const Replay& replay, std::span<const Cause> causes,
                               std::span<Price> prices) {
  for (size_t i = 0; i < causes.size(); ++i) {
    const double unmasked_ns = causes[i].finding.lost_ns;
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone}) {
      if (causes[i].finding.masked)
        *of = of->holding({std::min(unmasked_ns, of->ns + replay.unplayed_ns())});
    }
    // What a cause may save beyond its figure is then missing from the rest.
    const Saving& own = prices[i].dealt_out;
    double& least_ns = prices.back().in_turn.least_ns;
    least_ns = std::max(least_ns - own.most_ns + own.ns, 0.0);
  }
}

// The words give all of a shared rank to one set, and name only some of the ranks whose work must
// be dealt out. The fit knows better.
bool needs_fit(std::span<const Cause> all) {
  return std::ranges::any_of(all, [&](const Cause& one) {
    return has_fit(one) && (one.must_be_shared || std::ranges::any_of(all, [&](const Cause& of) {
                              return has_fit(of) && overlap(one.finding, of.finding);
                            }));
  });
}

// Gives each value's excess to one cause at most, and drops those that get too
// little. Their removals are then those of their words.
void share_out(const Replay& all, std::vector<Cause>& causes) {
  Replay left = all;
  std::ranges::stable_sort(causes, {}, generality);
  for (Cause& cause : causes) take_as_told(left, cause);
  const bool by_fit = needs_fit(causes);
  for (Cause& cause : causes) {
    if (!by_fit || !has_fit(cause)) continue;
    left.put_back(cause, kSums);
    cause.removals.swap(cause.other);
    left.take_again(cause, kSums);
  }
  drop_unless(left, causes, kSums, [&](const Cause& of) {
    return of.plain || of.finding.is_interference() ||
           2 * of.finding.lost_ns >= kLeastSaving * all.series.recorded_ns;
  });
}

// Widens each range by the causes' other readings.
void hold_other_readings(const Replay& all, std::span<Cause> causes, std::span<Price> prices) {
  if (std::ranges::all_of(causes, [](const Cause& of) { return of.other.empty(); })) return;
  const bool by_fit = needs_fit(causes);
  for (Cause& cause : causes) {
    if (!cause.other.empty()) cause.removals.swap(cause.other);
  }
  Replay replay = all;
  for (size_t i = 0; const Price& other : take_in_turn(replay, causes)) {
    // A set's words also take its own noise, so the figure is that of its fit.
    const bool is_fit = !by_fit && i < causes.size() && has_fit(causes[i]);
    prices[i] = is_fit ? other.holding(prices[i]) : prices[i].holding(other);
    ++i;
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

Leftover price(const Replay& all, std::vector<Cause>& causes) {
  const auto is_rest = [](const Cause& of) { return of.finding.kind >= Kind::kLingering; };
  std::vector<Cause> rest = filtered(causes, is_rest);
  std::erase_if(causes, is_rest);
  for (Cause& cause : causes)
    cause.varies = !rest.empty() && rest.back().kind() == Kind::kNoise && !cause.must_be_shared;
  share_out(all, causes);
  put_in_order(all, causes);
  Replay left = all;
  std::vector<Price> prices = take_in_turn(left, causes);
  hold_other_readings(all, causes, prices);
  if (all.series.in_ticks()) allow_for_hidden_meetings(all, causes, prices);
  if (all.is_summed()) add_hidden(all, causes, prices);

  for (size_t i = 0; Cause & cause : causes) {
    Finding& finding = cause.finding;
    Price& price = prices[i++];
    if (may_be_rhythm(all, finding)) price.in_turn.least_ns = 0;
    // Whatever was joined to it, its steps cannot take less than none.
    const double most_ns = finding.is_interference() ? finding.work_ns * finding.touched_steps
                           : cause.must_be_shared || is_of_load(finding)
                               ? all.waited_ns()
                               : all.play_ns() + cause.unplayed_ns + all.unplayed_ns();
    finding.set_saving(price.in_turn.at_most(most_ns));
    finding.alone = price.alone.at_most(most_ns);
    if (cause.must_be_shared) {
      finding.dealt_out = finding.saving();
    } else if (cause.sharers > 0) {
      finding.dealt_out = price.dealt_out.at_most(all.waited_ns());
    }
  }
  const Saving uneven = prices.back().in_turn.at_most(all.waited_ns());
  // Causes that were dropped may have left a large loss behind.
  if (rest.empty() && uneven.ns >= kLargeLoss * all.series.recorded_ns &&
      (causes.empty() || !all.series.in_ticks()))
    rest.push_back(new_cause(all, {Kind::kLingering}, all.groups.data()));
  // The other fixes may have taken most of the rest.
  if (rest.empty() ||
      uneven.ns < (rest.back().plain ? kLeastSaving : kLargeLoss / 2) * all.series.recorded_ns)
    return examine_leftover(left);
  Finding& last = causes.emplace_back(std::move(rest.back())).finding;
  last.set_saving(uneven);
  return {};
}

}  // namespace laggard::analysis
