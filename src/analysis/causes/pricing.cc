// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/causes/dealing.h"
#include "analysis/causes/hidden.h"
#include "analysis/causes/selector.h"
#include "analysis/patterns/structure.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using enum Replay::Depth;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;
// Noise makes stalls of its own, and spells if it lingers. They are told only if they save these
// shares of the imbalance that is in no finding.
constexpr double kStallsOverNoise = 0.1;
constexpr double kSpellOverNoise = 0.2;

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
  const auto deal_out = [taken, take = replay.shifted(cause, -1),
                         give = dealt_to_others(replay, cause, taken)](size_t plane, size_t phase,
                                                                       std::span<float> ns) {
    if (!taken) take(plane, phase, ns);
    give(plane, phase, ns);
  };
  return {deal_out, back};
}

// What one would save by itself, under the likeliest model. It may have been `taken` away already.
double net_saving_ns(const Replay& replay, const Cause& cause, bool taken) {
  const std::vector<double> touched = touched_steps(replay, cause);
  const auto ns = mapped(with_fix_and_without(replay, cause, fix_of(cause), taken), [&](auto& of) {
    return replay.has_barriers() ? replay.play_ns(replay.model(), touched, of) : replay.play_ns(of);
  });
  return std::max(ns[1] - ns[0], 0.0) + cause.unplayed_ns;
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
    return alone_ns >= std::max(kLeastSaving * run_ns, kStallsOverNoise * rest_ns);
  // Dealing out a load that half of the ranks have saves only half of what it costs.
  if (cause.sure) return alone_ns >= kLeastSaving * run_ns / (is_of_load(finding) ? 2 : 1);
  const bool passes = finding.steps.end() < replay.series.moments.back().steps.end();
  return alone_ns >= std::max(kLeastExcess * run_ns, passes ? kSpellOverNoise * rest_ns : 0);
}

// Notes what each saves when all the others are fixed.
void price_alone(const Replay& replay, std::span<Cause> causes) {
  for_each_plane(causes.size(), [&](size_t i) {
    causes[i].finding.lost_ns = net_saving_ns(replay, causes[i], true);
  });
}

// Work that is dealt out is with the other ranks afterwards.
void make_fix(Replay& replay, const Cause& cause, Fix fix) {
  replay.take_again(cause, kSums);
  if (fix == Fix::kDealOut && cause.finding.claim)
    replay.apply(dealt_to_others(replay, cause, true));
}

// Whether a fix of load in general would be undone by ranks that are still slow in its region.
bool must_follow(const Finding& load, const Finding& set) {
  return is_of_load(load) && !is_of_load(set) && (set.claim || set.kind == Kind::kStalls) &&
         share_a_region(load, set);
}

// The places of the causes, with those first that save most at each turn. Each one's `lost_ns` must
// be what it saves when all the others are fixed.
std::vector<size_t> best_order(Replay replay, std::span<Cause> causes) {
  std::vector<size_t> order = mapped(indexes(causes.size()), std::identity());
  for (std::span left(order); !left.empty(); left = left.subspan(1)) {
    const std::vector<double> savings = query::parallel_map(left.size(), [&](size_t i) {
      return left.size() == 1 ? causes[left[i]].finding.lost_ns
                              : net_saving_ns(replay, causes[left[i]], false);
    });
    // Named ranks are the surer finding and the easier fix, so load in general counts half.
    const size_t best = std::ranges::max(indexes(left.size()), {}, [&](size_t i) {
      const Finding& of = causes[left[i]].finding;
      const auto goes_first = [&](size_t other) { return must_follow(of, causes[other].finding); };
      return std::pair(std::ranges::none_of(left, goes_first),
                       (savings[i] + kTieBreak * of.lost_ns) / (is_of_load(of) ? 2 : 1));
    });
    std::swap(left[0], left[best]);
    Cause& first = causes[left[0]];
    first.finding.masked = first.finding.lost_ns > 2 * savings[best];
    if (left.size() > 1) make_fix(replay, first, fix_of(first));
  }
  return order;
}

Causes in_order(Causes causes, std::span<const size_t> order) {
  return mapped(order, [&](size_t i) { return std::move(causes[i]); });
}

// While removing work saves nothing, others set the pace, and giving it to them may do harm.
bool may_deal_out(const Cause& cause, const Price& price) {
  return cause.sharers > 0 && price.in_turn.ns > 0;
}

// Where dealing out saves as much as removing, the report names that fix, but either will do.
Fix named_fix(const Cause& cause, const Price& price) {
  const bool suffices = may_deal_out(cause, price) && price.dealt_out.ns >= price.in_turn.ns;
  return suffices ? Fix::kDealOut : fix_of(cause);
}

// Makes their fixes in their order. The last price is that of the imbalance that they leave.
std::vector<Price> take_in_turn(Replay& replay, std::span<const Cause> causes,
                                std::span<const Fix> fixes) {
  std::vector<Price> prices =
      mapped(causes, [&](const Cause& of) { return Price{saving_of(replay, of, fix_of(of))}; });
  for (size_t i = 0; const Cause& cause : causes) {
    Price& price = prices[i];
    if (i++ > 0) price.dealt_out = price.in_turn = saving_of(replay, cause, fix_of(cause));
    if (cause.sharers > 0 && !cause.must_be_shared) {
      // It is a difference of two figures, and as uncertain as the larger.
      const Saving dealt = saving_of(replay, cause, Fix::kDealOut);
      price.dealt_out = dealt.holding(price.in_turn.moved_to(dealt.ns));
    }
    make_fix(replay, cause, fixes[i - 1]);
  }
  prices.push_back({replay.saving_of_all()});
  return prices;
}

// Gives each value's excess to one cause at most, and drops those that get too little. Returns the
// others with the removals of their words, and places the `rest` by what those leave.
Causes share_out(const Replay& all, Causes& causes, std::span<Cause> rest) {
  for (;;) {
    Replay left = all;
    Causes told = take_as_told(left, causes, Reach::kAsSeen);
    price_alone(left, told);
    const auto kept = filtered(indexes(told.size()), [&](size_t i) {
      const Finding& of = told[i].finding;
      return told[i].plain || of.is_interference() ||
             2 * of.lost_ns >= kLeastSaving * all.series.recorded_ns;
    });
    if (kept.size() == told.size()) {
      for (Cause& of : rest.first(told.empty() ? 0 : rest.size()))
        check_remainder(left, of.finding);
      return told;
    }
    causes = in_order(std::move(causes), kept);
  }
}

// Those that can differ from what the searches saw.
std::vector<Reach> other_readings(const Replay& replay, std::span<const Cause> causes) {
  std::vector<Reach> all;
  const auto has_claim = [](const Finding& of) { return of.claim.has_value(); };
  const bool any_named = std::ranges::any_of(causes, has_claim, &Cause::finding);
  const bool in_ticks = replay.series.in_ticks();
  const bool shows_noise = replay.sample.whole() && !in_ticks &&
                           !std::ranges::all_of(causes, has_claim, &Cause::finding);
  if (shows_noise) all.push_back(Reach::kWithNoise);
  if (shows_noise || (any_named && (causes.size() > 1 || !in_ticks)))
    all.push_back(Reach::kToNamed);
  return all;
}

// Slow transfers that no finding names may be a mistake of the model, and would then hide what
// named ranks save.
void take_unnamed_transfers(Replay& replay, std::span<const Cause> causes) {
  Removal removal = {ranks_of(replay.groups), {}, filtered(replay.phases.slack, [&](size_t wait) {
                       return replay.phases.phase_of(wait) < replay.phase_count() &&
                              std::ranges::none_of(causes, [&](const Cause& of) {
                                return of.finding.column == wait || of.finding.top_column == wait;
                              });
                     })};
  if (removal.columns.empty()) return;
  replay.weigh({Shape::kAlways, replay.all_planes()}, removal);
  replay.take_away(removal,
                   [](size_t, size_t, std::span<float> ns) { std::ranges::fill(ns, 0.0F); });
}

// Whether its ranks may only pass a delay on, so that mending them saves nothing. Several ranks
// that share no link may all be waiting for one, and in ticks ranks that are kept out of step seem
// to stall.
bool may_be_anothers(const Replay& replay, const Finding& finding) {
  if (finding.kind == Kind::kSlowCommunication) {
    const size_t served = on_whole_hosts(replay.trace, finding.ranks).size();
    // Any wide set fills some hosts by chance.
    const bool is_wide =
        served < finding.ranks.size() &&
        (2 * finding.ranks.size() >= replay.rank_count() || !replay.reproduces_waits());
    return finding.ranks.size() > 1 && (served == 0 || is_wide);
  }
  return finding.kind == Kind::kStalls && replay.series.in_ticks() && !finding.claim &&
         !finding.ranks.empty();
}

// A cause with no sure saving may have a part of what the others are not sure to save: the waiting
// is known, but not whose it is. So may any cause in ticks, which do not show that.
void share_doubt(const Replay& replay, std::span<const Cause> causes, std::span<Price> prices) {
  const auto unsure_ns = [](const Price& of) { return of.in_turn.ns - of.in_turn.least_ns; };
  const double all_ns = sum_of(prices, unsure_ns);
  for (const size_t i : indexes(causes.size())) {
    Price& price = prices[i];
    if (price.in_turn.least_ns >= kLeastFoot * price.in_turn.most_ns && !replay.series.in_ticks())
      continue;
    const double more_ns = (all_ns - unsure_ns(price)) / 2;
    // Where steps show it, a set can have cost no more than its slowest rank's whole excess.
    const bool is_measured = causes[i].finding.claim && !causes[i].finding.ranks.empty() &&
                             !replay.series.in_ticks() && !replay.is_summed();
    const double top_ns =
        is_measured ? std::ranges::max(causes[i].by_rank(replay.sample.ranks())) : INFINITY;
    for (Saving* of : {&price.in_turn, &price.dealt_out})
      of->most_ns = std::max(of->most_ns, std::min(of->ns + more_ns, top_ns));
  }
}

// The causes are in the order in which to fix them.
std::vector<Price> price_as_read(Replay replay, std::span<const Cause> causes,
                                 std::span<const Fix> fixes, Reach reach) {
  if (reach == Reach::kToNamed) take_unnamed_transfers(replay, causes);
  const Causes read = take_as_told(*std::make_unique<Replay>(replay), causes, reach);
  return take_in_turn(replay, read, fixes);
}

}  // namespace

bool has_a_counterpart(const Cause& cause, std::span<const Cause> all) {
  const Finding& own = cause.finding;
  const auto is_large = [&](const Finding& of) {
    return of.kind == Kind::kOverloaded && of.column && cause.peers != nullptr &&
           3 * of.ranks.size() > cause.peers->ranks.size();
  };
  return is_large(own) && std::ranges::any_of(all, [&](const Cause& other) {
           const Finding& of = other.finding;
           return other.peers == cause.peers && is_large(of) && of.column != own.column &&
                  std::ranges::none_of(of.ranks, [&](uint32_t rank) { return own.names(rank); });
         });
}

bool may_be_rhythm(const Replay& replay, const Finding& finding) {
  return replay.series.in_ticks() &&
         (finding.kind == Kind::kMovingLoad ||
          (finding.kind == Kind::kGrowsToRegrid && !finding.regrid_column));
}

void drop_slight_causes(Replay& replay, std::vector<Cause>& causes) {
  if (causes.empty()) return;
  for (Cause& cause : causes) cause.unplayed_ns = cause.finding.lost_ns;
  const double rest_ns = replay.uneven_ns();
  // Each may hide some of the others, so those are judged again when one is put back.
  do price_alone(replay, causes);
  while (put_back_if(replay, causes,
                     [&](const Cause& of) { return !is_worth_telling(replay, of, rest_ns); }) > 0);
}

Leftover price(const Replay& all, std::vector<Cause>& causes) {
  const auto is_rest = [](const Cause& of) { return of.finding.kind >= Kind::kLingering; };
  std::vector<Cause> rest = filtered(causes, is_rest);
  std::erase_if(causes, is_rest);

  Causes told = share_out(all, causes, rest);
  const std::vector<size_t> order = best_order(all, told);
  told = in_order(std::move(told), order);
  Replay left = all;
  std::vector<Price> prices = take_in_turn(left, told, mapped(told, fix_of));
  const std::vector<Fix> fixes =
      mapped(indexes(told.size()), [&](size_t i) { return named_fix(told[i], prices[i]); });
  causes = in_order(std::move(causes), order);
  for (const Reach reach : other_readings(all, causes))
    std::ranges::transform(prices, price_as_read(all, causes, fixes, reach), prices.begin(),
                           &Price::holding);
  causes = std::move(told);
  allow_for_hidden_waiting(all, causes, prices);

  for (size_t i = 0; i < causes.size(); ++i) {
    if (may_be_rhythm(all, causes[i].finding) || may_be_anothers(all, causes[i].finding))
      prices[i].in_turn.least_ns = 0;
    if (has_a_counterpart(causes[i], causes)) prices[i].dealt_out.least_ns = 0;
  }
  share_doubt(all, causes, prices);

  for (size_t i = 0; Cause & cause : causes) {
    Finding& finding = cause.finding;
    const Price& price = prices[i++];
    // Whatever was joined to it, its steps cannot take less than none.
    const double most_ns = finding.is_interference() ? finding.work_ns * finding.touched_steps
                           : cause.must_be_shared || is_of_load(finding)
                               ? all.waited_ns()
                               : all.play_ns() + cause.unplayed_ns + all.unplayed_ns();
    finding.set_saving(price.in_turn.at_most(most_ns));
    finding.alone = price.alone.at_most(most_ns);
    if (cause.must_be_shared) {
      finding.dealt_out = finding.saving();
    } else if (may_deal_out(cause, price)) {
      finding.dealt_out = price.dealt_out.at_most(all.waited_ns());
      // Removing the work of earlier causes leaves more waiting than the run had.
      finding.dealt_out->most_ns = price.dealt_out.most_ns;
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
