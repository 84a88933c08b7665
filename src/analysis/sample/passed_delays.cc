#include "analysis/sample/passed_delays.h"

#include <algorithm>

#include "analysis/sample/ticks.h"
#include "query/selection.h"

namespace laggard::analysis {
namespace {

// Ranks are out of step if their work differs by this share of a tick.
constexpr double kApart = 0.35;
// A delay comes once in so many waits at most.
constexpr double kWaitsBetween = 4;
// A delay has died down once the slowest rank is under this share of a tick ahead of the mean.
constexpr double kCalm = 0.12;

// One rank has more work in all than the middle one, and no other has half as much more.
std::optional<PassedDelays> source_among(const Replay& replay, const Peers& peers) {
  std::vector<double> totals_ns = replay.sample.over_run(replay.phases.pace_columns(), peers.ranks);
  const auto most = std::ranges::max_element(totals_ns);
  const double middle_ns = median(totals_ns);
  const PassedDelays source = {peers.ranks[most - totals_ns.begin()], *most - middle_ns};
  totals_ns.erase(most);
  if (source.lead_ns < std::max({kLeastSpellNs, kLeastExcess * replay.series.wall_ns,
                                 2 * (std::ranges::max(totals_ns) - middle_ns)}))
    return std::nullopt;
  return source;
}

// The stretches in which it was much busier than the quicker of its peers. Far slighter ones than
// the typical are let go.
std::vector<uint32_t> planes_ahead(const Replay& replay, const Peers& peers, uint32_t rank) {
  const std::vector<double> over_ns = replay.by_plane([&](size_t of) {
    return replay.weights()[of] *
           (replay.read(of, {}, {&rank, 1})[0] - replay.yardstick_ns(of, {}, peers));
  });
  const auto is_ahead = [&](uint32_t of) {
    return over_ns[of] > kApart * replay.moment(of).wall_ns;
  };
  const auto size_ns = [&](RankRange of) {
    return sum(std::span(over_ns).subspan(of.first, of.count));
  };
  const auto stretches = query::ranges_of(filtered(replay.all_planes(), is_ahead));
  const double typical_ns = typical(mapped(stretches, size_ns));
  return rank_list(
      filtered(stretches, [&](RankRange of) { return 3 * size_ns(of) >= typical_ns; }));
}

// Under barriers the others all wait together. Here some work on while the rest wait.
bool pass_on(const Replay& replay, const Peers& peers, std::span<const uint32_t> others,
             std::span<const uint32_t> planes) {
  const double then_ns = sum_of(planes, [&](size_t of) { return replay.moment(of).wall_ns; });
  const double apart_ns = sum_of(planes, [&](size_t of) {
    return replay.weights()[of] *
           (largest(replay.read(of, {}, others)) - replay.yardstick_ns(of, {}, peers));
  });
  return then_ns < kYardstickQuantile * replay.series.wall_ns && apart_ns > kApart * then_ns;
}

// Steps that are far longer than the ticks make such stretches by themselves, and need averaging.
bool lie_among_even_steps(const Replay& replay, std::span<const uint32_t> planes) {
  std::vector<double> weights(replay.weights().begin(), replay.weights().end());
  for (const uint32_t plane : planes) weights[plane] = 0;
  const double waits =
      replay.over_run([&](size_t of) { return waits_a_tick(replay.trace, replay.moment(of)); });
  const double uneven_ns =
      dot(weights, replay.by_plane([&](size_t of) { return replay.load(of, {}).imbalance_ns(); }));
  return waits > kWaitsBetween * query::ranges_of(planes).size() &&
         (2 * uneven_ns < kLargeLoss * replay.series.wall_ns ||
          reach_of_steps(replay.series, weights) == 0);
}

// The one rank that worked through a stretch in which all others waited about equally long.
std::optional<PassedDelays> source_in(const Replay& replay, const Peers& peers, RankRange planes) {
  std::vector<float> totals_ns(peers.ranks.size());
  for (const size_t plane : indexes(planes.first, planes.end())) {
    for (size_t i = 0; const float ns : replay.read(plane, {}, peers.ranks)) {
      if (replay.trace.presence().has(peers.ranks[i], replay.steps()[plane])) totals_ns[i] += ns;
      ++i;
    }
  }
  const auto most = std::ranges::max_element(totals_ns);
  const double middle_ns = median(totals_ns);
  const uint32_t rank = peers.ranks[most - totals_ns.begin()];
  const PassedDelays source = {rank, *most - middle_ns, rank_list({planes}),
                               thinned<uint32_t>(others_than(peers, {&rank, 1}), kFewRanks)};
  totals_ns.erase(most);
  const double tick_ns = replay.moment(planes.first).wall_ns;
  if (source.lead_ns < 2 * std::max(tick_ns, largest(totals_ns) - middle_ns)) return std::nullopt;
  return source;
}

bool can_pass_on(const Replay& replay) {
  return replay.series.in_ticks() && replay.sample.whole() && replay.groups.size() == 1 &&
         replay.groups[0].ranks.size() >= 3;
}

}  // namespace

double PassedDelays::lead_in(const Replay& replay, Where where) const {
  return sum_of(planes, [&](size_t of) {
    return replay.weights()[of] *
           (replay.read(of, where, {&rank, 1})[0] - mean(replay.read(of, where, others)));
  });
}

std::optional<PassedDelays> find_passed_delays(const Replay& replay) {
  const Peers& peers = replay.groups[0];
  if (!can_pass_on(replay)) return std::nullopt;
  std::optional<PassedDelays> found = source_among(replay, peers);
  if (!found) return std::nullopt;
  found->others = thinned<uint32_t>(others_than(peers, {&found->rank, 1}), kFewRanks);
  found->planes = planes_ahead(replay, peers, found->rank);
  const auto [less_ns, more_ns] = std::minmax({found->lead_ns, found->lead_in(replay, {})});
  const bool kept_it = less_ns >= kNearlyAlways * more_ns;
  if (!kept_it || !pass_on(replay, peers, found->others, found->planes) ||
      !lie_among_even_steps(replay, found->planes))
    return std::nullopt;
  return found;
}

std::vector<PassedDelays> find_passed_stalls(const Replay& replay) {
  const Peers& peers = replay.groups[0];
  if (!can_pass_on(replay) || replay.is_summed()) return {};
  const std::vector<double> uneven_ns = replay.by_plane([&](size_t of) {
    const std::vector<float> line = replay.read(of, {}, peers.ranks);
    return replay.weights()[of] * (largest(line) - mean(line));
  });
  const std::vector<double> lasting_ns = despiked(uneven_ns, 1);
  std::vector<PassedDelays> found;
  for (const RankRange planes : query::ranges_of(filtered(replay.all_planes(), [&](size_t of) {
         return lasting_ns[of] > kCalm * replay.moment(of).wall_ns;
       }))) {
    if (std::optional<PassedDelays> source = source_in(replay, peers, planes))
      found.push_back(std::move(*source));
  }
  const auto planes = flattened(mapped(found, &PassedDelays::planes));
  const auto is_another = [&](const PassedDelays& of) { return of.rank != found[0].rank; };
  // Under barriers, the others would all wait in the ticks that the stall itself fills.
  const double then_ns = sum_of(planes, [&](size_t of) { return replay.moment(of).wall_ns; });
  if (std::ranges::none_of(found, is_another) || 2 * then_ns > replay.series.wall_ns ||
      2 * sum(pick(uneven_ns, planes)) < sum(uneven_ns) ||
      kNearlyAlways * then_ns < sum_of(found, &PassedDelays::lead_ns) ||
      !lie_among_even_steps(replay, planes))
    return {};
  // A busy machine adds a few stretches of other ranks to one rank's stalls.
  const std::optional<PassedDelays> one = find_passed_delays(replay);
  const auto own_ns = [&](const PassedDelays& of) {
    return one && of.rank == one->rank ? of.lead_ns : 0;
  };
  if (2 * sum_of(found, own_ns) > sum_of(found, &PassedDelays::lead_ns)) return {};
  return found;
}

}  // namespace laggard::analysis
