#include "analysis/causes/suspects.h"

#include <algorithm>
#include <map>

#include "analysis/causes/causes.h"
#include "analysis/common/statistics.h"

namespace laggard::analysis {
namespace {

constexpr double kYardstickQuantile = 0.2;
// In each phase: the ranks that led by most in all, and those that led at even shares of the whole
// lead, which finds a large set whose members take turns.
constexpr size_t kLeaders = 2;
constexpr size_t kSpreadLeaders = 4;
constexpr size_t kPlanesForColumn = 8;

struct Lead {
  uint32_t rank = 0;
  double ns = 0;  // Over all the steps that its plane stands for.
};

size_t furthest_column(const Replay& replay, const Peers& peers, size_t phase, uint32_t rank,
                       std::span<const Lead> leads) {
  std::vector<uint32_t> planes;
  for (uint32_t plane = 0; plane < leads.size(); ++plane) {
    if (leads[plane].rank == rank) planes.push_back(plane);
  }
  std::ranges::stable_sort(planes, std::greater{}, [&](uint32_t plane) { return leads[plane].ns; });
  planes = thinned<uint32_t>(planes, kPlanesForColumn);
  return std::ranges::max(replay.phases.columns[phase], {}, [&](size_t column) {
    double ns = 0;
    for (const size_t plane : planes)
      ns += replay.sample.line(plane, column)[rank] - yardstick_ns(replay, plane, column, peers);
    return ns;
  });
}

std::vector<uint32_t> leaders_of(std::span<const Lead> leads) {
  // What every plane has is noise or a lasting cause, and the leaders in all will show that.
  std::vector<double> all_ns;
  for (const Lead& lead : leads) all_ns.push_back(lead.ns);
  const double floor_ns = quantile(all_ns, kYardstickQuantile);
  std::map<uint32_t, double> totals;
  std::vector<double> running;
  for (const Lead& lead : leads) {
    totals[lead.rank] += lead.ns;
    running.push_back((running.empty() ? 0 : running.back()) + std::max(lead.ns - floor_ns, 0.0));
  }
  std::vector<uint32_t> ranks;
  while (ranks.size() < kLeaders && !totals.empty()) {
    const auto most =
        std::ranges::max_element(totals, {}, [](const auto& of) { return of.second; });
    ranks.push_back(most->first);
    totals.erase(most);
  }
  for (size_t i = 0; i < kSpreadLeaders; ++i) {
    const auto found =
        std::ranges::lower_bound(running, running.back() * (i + 0.5) / kSpreadLeaders);
    const uint32_t rank = leads[found - running.begin()].rank;
    if (std::ranges::count(ranks, rank) == 0) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

double yardstick_ns(const Replay& replay, size_t plane, Where where, const Peers& peers) {
  return quantile(replay.read(plane, where, peers.few), kYardstickQuantile);
}

Suspects find_suspects(const Replay& replay) {
  Suspects suspects;
  for (size_t group = 0; group < replay.groups.size(); ++group) {
    const Peers& peers = replay.groups[group];
    std::vector<double>& lead_ns = suspects.lead_ns.emplace_back(replay.planes());
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      std::vector<Lead> leads(replay.planes());
      const double all_ns = replay.over_run([&](size_t plane) {
        const std::span<const float> sums = replay.sums(plane, phase);
        const std::vector<float> own = gather(sums, peers.ranks);
        const float most = largest(own);
        const size_t place =
            std::ranges::find_if(own, [&](float ns) { return ns >= most; }) - own.begin();
        const double ns = most - quantile(gather(sums, peers.few), kYardstickQuantile);
        leads[plane] = {peers.ranks[place % own.size()], ns * replay.weights()[plane]};
        lead_ns[plane] += ns;
        return ns;
      });
      if (all_ns < kLeastSaving * replay.series.recorded_ns) continue;
      for (const uint32_t rank : leaders_of(leads))
        suspects.ranks.push_back({group, rank, furthest_column(replay, peers, phase, rank, leads)});
    }
  }
  return suspects;
}

}  // namespace laggard::analysis
