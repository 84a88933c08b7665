#include "analysis/causes/claims.h"

#include <algorithm>
#include <map>

#include "analysis/causes/band.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;
using Planes = std::vector<std::pair<uint32_t, double>>;  // With the steps that each stands for.

// A part of the run, or of the work, bears a claim out if it shows this share of the excess.
constexpr double kBorneOut = 0.3;

Claim measured(const Replay& replay, Claim claim, std::span<const Planes::value_type> planes,
               bool with_inner = true) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < replay.sample.columns(); ++column) {
    const bool inner =
        !is_wait(replay.trace, column) &&
        (!claim.column || (with_inner && lies_within(replay.trace, column, *claim.column)));
    if (inner || column == claim.column) columns.push_back(column);
  }
  std::vector<std::array<double, 2>> means(planes.size());
  for_each_plane(planes.size(), [&](size_t i) {
    std::vector<float> sums(replay.sample.ranks());
    replay.sample.add_up(planes[i].first, columns, sums);
    means[i] = {mean(gather(sums, claim.ranks)), mean(gather(sums, claim.peers))};
  });
  double steps = 0;
  for (const auto& [plane, weight] : planes) steps += weight;
  claim.ns = claim.peers_ns = claim.step_ns = 0;
  for (size_t i = 0; i < planes.size(); ++i) {
    const Moment& moment = replay.moment(planes[i].first);
    claim.ns += means[i][0] * planes[i].second / steps;
    claim.peers_ns += means[i][1] * planes[i].second / steps;
    claim.step_ns += moment.wall_ns / moment.steps.count * planes[i].second / steps;
  }
  return claim;
}

Planes planes_of(const Replay& replay, const Cause& cause) {
  std::map<uint32_t, double> weights;
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i) {
      if (removal.weights[i] > 0 &&
          replay.moment(removal.planes[i]).steps.overlaps(cause.finding.steps))
        weights.emplace(removal.planes[i], removal.weights[i]);
    }
  }
  return {weights.begin(), weights.end()};
}

std::vector<StepRange> steps_of(const Replay& replay, const Claim& claim, const Planes& planes) {
  When when;
  for (const auto& [plane, weight] : planes) when.members.push_back(plane);
  Removal removal = {claim.ranks, {}};
  const std::vector<double> touched = replay.weigh(when, removal);
  std::vector<StepRange> steps;
  for (size_t i = 0; i < touched.size(); ++i) {
    if (touched[i] > 0) steps.push_back(replay.series.moments[i].steps);
  }
  return merged(std::move(steps));
}

bool is_steady(const Replay& replay, const Claim& claim, const Planes& planes) {
  for (size_t quarter = 0; planes.size() >= 4 && quarter < 4; ++quarter) {
    const auto own = std::span(planes.begin() + planes.size() * quarter / 4,
                               planes.begin() + planes.size() * (quarter + 1) / 4);
    if (measured(replay, claim, own).excess_ns() < kBorneOut * claim.excess_ns()) return false;
  }
  return true;
}

// A slow machine is slow whatever it does.
bool is_slower_in_all(const Replay& replay, Claim claim, const Planes& all_planes) {
  const Planes planes = thinned<Planes::value_type>(all_planes, kFewestPlanes);
  claim.column.reset();
  const Claim all = measured(replay, claim, planes);
  for (size_t column = 0; column < replay.sample.columns(); ++column) {
    if (is_wait(replay.trace, column) ||
        replay.series.regions[column].max_ns < kLeastSaving * replay.series.work.mean_ns)
      continue;
    claim.column = column;
    const Claim own = measured(replay, claim, planes, false);
    if (own.peers_ns >= kLargeLoss * all.peers_ns &&
        own.excess_ns() * all.peers_ns < kBorneOut * all.excess_ns() * own.peers_ns)
      return false;
  }
  return true;
}

Kind kind_of(const Replay& replay, const Finding& finding, const Planes& planes) {
  if (finding.column && is_wait(replay.trace, *finding.column)) return Kind::kSlowCommunication;
  if (finding.shape == Shape::kScattered
          ? finding.touched_steps <= kYardstickQuantile * replay.counted_steps()
          : finding.shape == Shape::kSpell && finding.touched_steps <= 2 * kStallSteps + 2)
    return Kind::kStalls;
  if (finding.shape == Shape::kDrift) return Kind::kDrift;
  if (finding.shape == Shape::kPeriodic) return Kind::kPeriodicWork;
  return finding.claim && finding.steady &&
                 !structure_of(replay.trace, finding.ranks).hosts.empty() &&
                 is_slower_in_all(replay, *finding.claim, planes)
             ? Kind::kSlowHost
             : Kind::kOverloaded;
}

// Names only those with more than an even share of the extra work. The others would get more work
// if it were dealt out.
std::vector<uint32_t> heavier_ranks(const Replay& replay, const Cause& cause) {
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  const double even_ns = sum(by_rank) / cause.sharers;
  std::vector<uint32_t> ranks = all_but({}, by_rank.size());
  std::erase_if(ranks, [&](uint32_t rank) { return by_rank[rank] <= even_ns; });
  return ranks.empty() ? cause.finding.ranks : ranks;
}

void measure_path(const Replay& replay, const Peers& peers, Finding& finding) {
  for (Claim& claim : finding.path) {
    const size_t moment = replay.series.moment_from(claim.steps[0].first);
    claim.column = finding.column;
    claim.peers = peers.ranks;
    // Short ticks have been averaged with those around them.
    const size_t middle = replay.sample.plane_for(moment);
    Planes planes;
    for (size_t plane = middle - std::min(middle, replay.blurred_reach());
         plane <= middle + replay.blurred_reach() && plane < replay.planes(); ++plane)
      planes.emplace_back(plane, 1);
    claim = measured(replay, claim, planes);
    const uint64_t first = replay.steps()[planes.front().first];
    claim.steps = {{first, replay.moment(planes.back().first).steps.end() - first}};
    claim.peers.clear();
  }
  std::erase_if(finding.path,
                [](const Claim& of) { return of.excess_ns() <= kLeastExcess * of.peers_ns; });
}

const Peers* busiest_other(const Replay& replay, const Peers& own, const Planes& planes) {
  const Peers* busiest = nullptr;
  double most_ns = -1;
  for (const Peers& peers : replay.groups) {
    const double ns = &peers == &own ? -1 : measured(replay, {.ranks = peers.few}, planes).ns;
    if (ns > most_ns) std::tie(most_ns, busiest) = std::pair(ns, &peers);
  }
  return busiest;
}

}  // namespace

std::optional<Finding> confirm(const Replay& replay, const Cause& cause) {
  Finding finding = cause.finding;
  if (!finding.path.empty()) measure_path(replay, *cause.peers, finding);
  if (finding.kind == Kind::kStalls && finding.lost_ns < kLeastSaving * replay.series.recorded_ns)
    finding.ranks.clear();  // Any rank has a few.
  const bool of_set = finding.kind == Kind::kOverloaded;
  if (!of_set && finding.kind != Kind::kSlowGroup && finding.kind != Kind::kLastingDifferences)
    return finding;
  if (of_set && cause.sharers > 0) finding.ranks = heavier_ranks(replay, cause);

  Planes planes = planes_of(replay, cause);
  Claim claim = {finding.column, finding.ranks};
  std::ranges::set_difference(cause.peers->ranks, finding.ranks, std::back_inserter(claim.peers));
  if (finding.kind == Kind::kSlowGroup) {
    const Peers& next = *busiest_other(replay, *cause.peers, planes);
    claim = {std::nullopt, finding.ranks, next.ranks};
    finding.next_group = next.name;
  }
  if (finding.shape == Shape::kDrift)
    planes.erase(planes.begin(),
                 planes.end() - (planes.size() + kPartsOfDrift - 1) / kPartsOfDrift);
  claim = measured(replay, claim, planes);
  if (claim.peers.empty() || claim.excess_ns() <= kLeastSaving * claim.peers_ns)
    return std::nullopt;
  claim.steps = steps_of(replay, claim, planes);
  finding.steady = finding.shape == Shape::kDrift || is_steady(replay, claim, planes);
  finding.excess_ns = claim.excess_ns();
  finding.claim = std::move(claim);
  if (of_set) finding.kind = kind_of(replay, finding, planes);
  if (finding.kind == Kind::kSlowHost && !cause.must_be_shared) finding.shared_ns.reset();
  return finding;
}

}  // namespace laggard::analysis
