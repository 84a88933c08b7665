#include "analysis/fit/suspects.h"

#include <algorithm>
#include <map>

#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// So many regions are searched, or fewer where they hold more values than this.
constexpr size_t kMostColumns = 10;
constexpr size_t kSearchedValues = 8'000'000;

struct Lead {
  uint32_t rank = 0;
  double ns = 0;  // Over all the steps that its plane stands for.
};

// The two ranks that led by most in all, and those that led at even shares of the whole lead, which
// finds a large set whose members take turns.
std::vector<uint32_t> leaders_of(std::span<const Lead> leads) {
  // What every plane has is noise or a lasting cause, and the leaders in all will show that.
  std::vector<double> all_ns;
  for (const Lead& lead : leads) all_ns.push_back(lead.ns);
  const double floor_ns = median(all_ns);
  std::map<uint32_t, double> totals;
  std::vector<double> running;
  for (const Lead& lead : leads) {
    totals[lead.rank] += lead.ns;
    running.push_back((running.empty() ? 0 : running.back()) + std::max(lead.ns - floor_ns, 0.0));
  }
  std::vector<uint32_t> ranks;
  while (ranks.size() < 2 && !totals.empty()) {
    const auto most =
        std::ranges::max_element(totals, {}, [](const auto& of) { return of.second; });
    ranks.push_back(most->first);
    totals.erase(most);
  }
  for (size_t i = 0; i < kMostCauses; ++i) {
    const auto found = std::ranges::lower_bound(running, running.back() * (i + 0.5) / kMostCauses);
    const uint32_t rank = leads[found - running.begin()].rank;
    if (std::ranges::count(ranks, rank) == 0) ranks.push_back(rank);
  }
  return ranks;
}

Suspects suspects_in(const Residual& residual) {
  const Team& team = residual.team;
  Suspects suspects = {residual.where, {}, {}};
  std::vector<Lead> leads;
  for (size_t plane = 0; plane < team.replay.planes(); ++plane) {
    const std::vector<float> values = residual.read(plane, team.peers.ranks);
    const float most = largest(values);
    const size_t place =
        std::ranges::find_if(values, [&](float ns) { return ns >= most; }) - values.begin();
    const double ns = suspects.leads_ns.emplace_back(most - residual.yardstick(plane));
    leads.push_back({team.peers.ranks[place % values.size()], ns * team.replay.weights()[plane]});
    suspects.lead_ns += leads.back().ns;
  }
  suspects.ranks = leaders_of(leads);
  return suspects;
}

}  // namespace

std::vector<Suspects> find_suspects(const Team& team, const Model& model) {
  const Replay& replay = team.replay;
  const double least_ns = kLeastSaving * replay.series.recorded_ns;
  const std::vector<size_t> columns = replay.phases.pace_columns();
  std::vector<Where> places = {std::nullopt};
  for (const size_t column : columns) {
    if (columns.size() > 1 && replay.series.regions[column].max_ns > least_ns)
      places.emplace_back(column);
  }
  std::vector<Suspects> all(places.size());
  query::parallel_for(places.size(),
                      [&](size_t i) { all[i] = suspects_in(Residual(team, model, places[i])); });
  std::stable_sort(all.begin() + 1, all.end(),
                   [](const Suspects& a, const Suspects& b) { return a.lead_ns > b.lead_ns; });
  const size_t most = std::clamp(kSearchedValues / (replay.planes() * team.peers.ranks.size()),
                                 kMostCauses, kMostColumns);
  all.resize(std::min(all.size(), 1 + most));
  all.erase(std::find_if(all.begin() + 1, all.end(),
                         [&](const Suspects& of) { return of.lead_ns < least_ns; }),
            all.end());
  if (all.size() == 1 && all[0].lead_ns < least_ns) return {};
  return all;
}

}  // namespace laggard::analysis
