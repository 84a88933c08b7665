// Finds spells that one region shows plainly, though the noise of the others hides them in the
// total.
#include <algorithm>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/passed_delays.h"
#include "analysis/sample/ticks.h"

namespace laggard::analysis {
namespace {

// Such a spell has so many times what the peers take there, and what its rank takes at other times.
constexpr double kPlainly = 2.5;

// A spell, and the rank's others that are about as high. They are one cause, as checkpoints are.
std::vector<uint32_t> with_its_like(const std::vector<uint32_t>& spell, std::span<const double> own,
                                    std::span<const float> evidence) {
  const double level_ns = median(pick(own, spell));
  std::vector<uint32_t> planes = spell;
  std::vector<uint32_t> run;
  for (uint32_t plane = 0; plane <= own.size(); ++plane) {
    if (plane < own.size() && evidence[plane] > 0 && !std::ranges::binary_search(spell, plane)) {
      run.push_back(plane);
      continue;
    }
    if (run.size() > kStallSteps && std::abs(std::log2(median(pick(own, run)) / level_ns)) < 1)
      append(planes, run);
    run.clear();
  }
  std::ranges::sort(planes);
  return 2 * planes.size() > own.size() ? spell : planes;
}

// A tick has room for only so much, so a slow rank takes a little more of it, and its peers far
// less. This is the share of their usual steps that they then get done. If the rank takes no more,
// though there is room, they are held up by something else.
double pace_in(const Replay& replay, const std::vector<uint32_t>& spell,
               std::span<const double> own, std::span<const double> theirs) {
  if (!replay.series.in_ticks()) return 1;
  const auto shares_of = [&](std::span<const double> ns) {
    return replay.by_plane([&](size_t of) {
      return ns[of] * replay.moment(of).steps.count / std::max(replay.moment(of).wall_ns, 1.0);
    });
  };
  const auto growth = [&](std::span<const double> ns) {
    const std::vector<double> shares = shares_of(ns);
    const double usual = median(pick(shares, all_but(spell, shares.size())));
    return usual > 0 ? median(pick(shares, spell)) / usual : 1;
  };
  const bool is_full = median(pick(shares_of(own), spell)) > kNearlyWhole;
  return is_full || growth(own) > 1 + 2 * kLargeLoss ? std::min(growth(theirs), 1.0) : 1;
}

// Adds a rank's time in these planes to the causes, if it stands out plainly.
void add_spell(const Replay& replay, const Peers& peers, size_t column, uint32_t rank,
               const std::vector<uint32_t>& spell, std::span<float> evidence,
               std::vector<Cause>& causes) {
  const auto own = replay.by_plane([&](size_t of) { return replay.sample.line(of, column)[rank]; });
  const std::vector<uint32_t> others = others_than(peers, {&rank, 1});
  const auto theirs =
      replay.by_plane([&](size_t of) { return largest(replay.read(of, column, others)); });
  const double usual_ns =
      std::max(mean(pick(theirs, spell)),
               median(pick(own, all_but(spell, own.size()))) * pace_in(replay, spell, own, theirs));
  if (median(pick(own, spell)) < kPlainly * usual_ns || sum(pick(own, spell)) < kLeastSpellNs)
    return;

  const std::vector<uint32_t> planes =
      replay.series.in_ticks() ? with_its_like(spell, own, evidence) : spell;
  for (const size_t plane : planes) evidence[plane] = -1;
  const std::vector<double> then = pick(own, planes);
  Cause cause =
      new_cause(replay, {.ranks = {rank}, .column = column, .excess_ns = mean(then) - usual_ns},
                &peers, {{rank}, {}, {column}},
                planes == spell ? When{Shape::kSpell, planes} : replay.pattern_of(planes));
  cause.plain = true;
  cause.sharers = is_wait(replay.trace, column) ? 0 : peers.ranks.size();
  cause.finding.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
  cause.excess_ns = cause.finding.excess_ns * cause.finding.touched_steps;
  replay.measure(cause.removals[0], [&](size_t plane, size_t, std::span<float> values) {
    values[0] = std::min<float>(values[0], theirs[plane]);
  });
  causes.push_back(std::move(cause));
}

// Tries the stretches in which one rank lies furthest over its peers, by a large share of each
// step. One that is not plain, as in a program's set-up, must not hide the next.
void add_spells(const Peers& peers, size_t column, Candidates& found) {
  const Replay& replay = found.rest();
  std::vector evidence(peers.ranks.size(), std::vector<float>(replay.planes(), -1));
  for (const size_t plane : replay.planes_with(column)) {
    const Moment& moment = replay.moment(plane);
    const double usual_ns = replay.yardstick_ns(plane, column, peers);
    // Lesser leads beside a spell, as from a lost core, would draw it out until it is not plain.
    const double least_ns =
        std::max(kLargeLoss / 2 * std::max(moment.wall_ns, 1.0) / moment.steps.count,
                 replay.series.in_ticks() ? (kPlainly - 1) / 2 * usual_ns : 0);
    for (size_t i = 0; const float ns : replay.read(plane, column, peers.ranks))
      evidence[i++][plane] = std::clamp((ns - usual_ns) / least_ns - 1, -1.0, kPlainly);
  }
  const auto in_favour = [](auto& of) {
    return sum(filtered(of, [](float is) { return is > 0; }));
  };
  for (size_t tried = 0; tried < kMostCauses; ++tried) {
    const auto own = std::ranges::max_element(evidence, {}, in_favour);
    const auto planes = best_range(std::vector<double>(own->begin(), own->end())).members;
    if (planes.size() <= 2 * kStallSteps || 2 * planes.size() > replay.planes()) return;
    add_spell(found.rest(), peers, column, peers.ranks[own - evidence.begin()], planes, *own,
              found.all);
    for (const size_t plane : planes) (*own)[plane] = -1;
  }
}

// A lost core stretches all of a rank's regions alike. So whatever one region has beyond its share
// of the rank's work, as the peers divide theirs, is more work.
void add_spell_by_shares(const Replay& replay, const Peers& peers, uint32_t rank, size_t column,
                         std::vector<Cause>& causes) {
  const std::vector<uint32_t> others = others_than(peers, {&rank, 1});
  const auto line = [&](Where where, std::span<const uint32_t> ranks) {
    return replay.by_plane([&](size_t of) { return mean(replay.read(of, where, ranks)); });
  };
  const double theirs_ns = sum(line(column, others));
  const double their_rest_ns = sum(line({}, others)) - theirs_ns;
  if (their_rest_ns < kLargeLoss * theirs_ns) return;
  const std::vector<double> own = line(column, {&rank, 1});
  std::vector<double> due = line({}, {&rank, 1});
  std::vector<double> evidence(own.size());
  for (size_t i = 0; i < own.size(); ++i) {
    due[i] = (due[i] - own[i]) * theirs_ns / (their_rest_ns + 1);
    evidence[i] = std::clamp((own[i] - due[i]) / (due[i] / 2 + 1) - 1, -1.0, 1.0);
  }
  const std::vector<uint32_t> planes = best_range(evidence).members;
  const double own_ns = sum(pick(own, planes));
  const double excess_ns = own_ns - sum(pick(due, planes));
  if (2 * excess_ns < own_ns ||
      excess_ns < std::max(kLeastSpellNs, kLargeLoss * replay.series.wall_ns))
    return;
  Cause cause =
      new_cause(replay, {.ranks = {rank}, .column = column, .excess_ns = excess_ns / planes.size()},
                &peers, {{rank}, {}, {column}}, When{Shape::kSpell, planes});
  cause.plain = true;
  cause.sharers = is_wait(replay.trace, column) ? 0 : peers.ranks.size();
  cause.finding.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
  cause.excess_ns = excess_ns;
  replay.measure(cause.removals[0], [&](size_t plane, size_t, std::span<float> values) {
    values[0] = std::min<float>(values[0], due[plane]);
  });
  causes.push_back(std::move(cause));
}

// Of the ranks that lost their cores.
void add_spells_by_shares(const Replay& replay, std::span<const Cause> known, Candidates& found) {
  std::vector<uint32_t> hit;
  for (const Cause& of : known) {
    if (of.kind() == Kind::kCoreTaken) append(hit, first_of(of.finding.ranks, kMostCauses));
  }
  for (const Peers& peers : replay.groups) {
    for (const uint32_t rank : hit) {
      const auto has_a_spell = [&](const Cause& of) { return of.plain && of.finding.names(rank); };
      if (peers.ranks.size() == 1 || !std::ranges::binary_search(peers.ranks, rank)) continue;
      for (const size_t column : replay.phases.pace_columns()) {
        if (std::ranges::none_of(known, has_a_spell) &&
            std::ranges::none_of(found.all, has_a_spell) && !is_wait(replay.trace, column) &&
            replay.series.regions[column].imbalance_ns() > kLargeLoss * replay.series.wall_ns)
          add_spell_by_shares(found.rest(), peers, rank, column, found.all);
      }
    }
  }
}

}  // namespace

Causes find_source_of_delays(const Replay& replay) {
  const std::optional<PassedDelays> found = find_passed_delays(replay);
  if (!found) return {};
  Cause cause = new_cause(replay, {.ranks = {found->rank}}, replay.groups.data(), {{found->rank}},
                          replay.pattern_of(found->planes));
  std::vector<double> by_column(replay.sample.columns());
  for (const size_t of : replay.phases.pace_columns()) by_column[of] = found->lead_in(replay, of);
  name_region(replay.trace, by_column, cause.finding);
  cause.plain = cause.passes_on = true;
  cause.sharers = cause.peers->ranks.size();
  cause.excess_ns = found->lead_ns;
  cause.finding.excess_ns = found->lead_ns / cause.finding.touched_steps;
  cause.finding.work_ns = replay.series.work.mean_ns / replay.series.saved_steps;
  replay.measure(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    values[0] = std::min<float>(values[0], mean(replay.read(plane, column, found->others)));
  });
  return {cause};
}

Causes find_stalls_that_pass_on(const Replay& replay) {
  const std::vector<PassedDelays> found = find_passed_stalls(replay);
  if (found.empty()) return {};
  std::set<uint32_t> ranks;
  for (const PassedDelays& of : found) ranks.insert(of.rank);
  const Peers& peers = replay.groups[0];
  Cause cause = new_cause(replay, {.kind = Kind::kStalls, .ranks = {ranks.begin(), ranks.end()}},
                          &peers, {peers.ranks},
                          When{Shape::kScattered, flattened(mapped(found, &PassedDelays::planes))});
  std::vector<double> by_column(replay.sample.columns());
  for (const size_t column : replay.phases.pace_columns())
    by_column[column] =
        sum_of(found, [&](const PassedDelays& of) { return of.lead_in(replay, column); });
  name_region(replay.trace, by_column, cause.finding);
  cause.plain = cause.passes_on = true;
  cause.excess_ns = cause.stalled_ns = sum_of(found, &PassedDelays::lead_ns);
  cause.finding.excess_ns = median(mapped(found, &PassedDelays::lead_ns));
  // Whoever works while the rest wait for a delay to reach them is part of its cost.
  replay.measure(cause.removals[0], [](size_t, size_t, std::span<float> ns) {
    std::ranges::fill(ns, static_cast<float>(mean(ns)));
  });
  return {cause};
}

void join_lags_of_every_step(const Replay& replay, std::vector<Cause>& causes) {
  const auto is_lag = [&](const Cause& cause) {
    const Finding& of = cause.finding;
    return (of.kind == Kind::kStalls || of.kind == Kind::kOverloaded) && of.ranks.size() == 1 &&
           of.column && !is_wait(replay.trace, *of.column) &&
           (of.shape == Shape::kScattered || of.shape == Shape::kPeriodic) &&
           of.touched_steps <= kYardstickQuantile * replay.counted_steps();
  };
  const auto first = std::ranges::find_if(causes, is_lag);
  if (first == causes.end() || !replay.series.in_ticks() || !replay.sample.whole()) return;
  const Finding lag = first->finding;
  const size_t column = lag.column.value();
  const std::vector<double> leads_ns =
      replay.by_plane([&, others = others_than(*first->peers, lag.ranks)](size_t plane) {
        const std::span<const float> line = replay.recorded.line(plane, column);
        return line[lag.ranks[0]] - median(gather(line, others));
      });
  const auto lags = query::ranges_of(filtered(replay.all_planes(), [&](size_t of) {
    return 2 * leads_ns[of] * replay.moment(of).steps.count > replay.moment(of).wall_ns;
  }));
  // Ticks in which nobody waits at all lie inside a step.
  const auto has_a_wait = [&, all = replay.trace.columns_of_kind(RegionKind::kWait)](size_t plane) {
    return std::ranges::any_of(all, [&](size_t of) { return replay.load(plane, of).max_ns > 0; });
  };
  const std::vector<uint32_t> waiting = filtered(replay.all_planes(), has_a_wait);
  // The short ticks at a run's start lie inside even short steps.
  if (2 * sum_of(waiting, [&](size_t of) { return replay.moment(of).wall_ns; }) >
      replay.series.wall_ns)
    return;
  const size_t steps = query::ranges_of(waiting).size();
  const double excess_ns = dot(leads_ns, replay.weights());
  // A region that the peers hardly run is a chore, such as output.
  if (steps <= kMostCauses || excess_ns <= 0 || excess_ns > replay.series.regions[column].mean_ns ||
      std::min(lags.size(), steps) < kNearlyAll * std::max(lags.size(), steps))
    return;

  Cause cause = new_cause(replay,
                          {.ranks = lag.ranks,
                           .column = column,
                           .excess_ns = excess_ns / replay.counted_steps(),
                           .work_ns = replay.series.work.mean_ns / replay.series.saved_steps,
                           .lost_ns = excess_ns},
                          first->peers, {lag.ranks, {}, {column}});
  cause.sharers = cause.peers->ranks.size();
  cause.excess_ns = cause.stalled_ns = excess_ns;
  replay.measure(cause.removals[0], [&](size_t plane, size_t, std::span<float> values) {
    values[0] = std::min<float>(values[0], replay.yardstick_ns(plane, column, *cause.peers));
  });
  std::erase_if(causes, [&](const Cause& of) {
    return is_lag(of) && of.finding.ranks == lag.ranks && of.finding.column == column;
  });
  causes.push_back(std::move(cause));
}

Causes find_plain_spells(const Replay& replay, std::span<const Cause> known) {
  const Series& series = replay.series;
  // A spell that fills so many planes of a sample is long enough for the search for slow ranks.
  if (!replay.sample.whole()) return {};
  Candidates found(replay);
  for (const size_t column : replay.phases.pace_columns()) {
    // The exact series rules most regions out.
    const auto shares = mapped(indexes(series.moments.size()), [&](size_t i) {
      return series.load_of(i, column).imbalance_ns() / std::max(series.moments[i].wall_ns, 1.0);
    });
    const double least = std::max(kLargeLoss / 2, 2 * median(shares));
    if (filtered(shares, [&](double of) { return of > least; }).size() <= 2 * kStallSteps) continue;
    for (const Peers& peers : replay.groups) {
      if (peers.ranks.size() > 1) add_spells(peers, column, found);
    }
  }
  add_spells_by_shares(replay, known, found);
  return std::move(found.all);
}

}  // namespace laggard::analysis
