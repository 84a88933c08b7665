#include "view/workers.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "model/sequences.h"
#include "model/text.h"

namespace laggard::view {

Workers::Workers(const nlohmann::json& report) {
  const nlohmann::json& groups = report.at("groups");
  std::map<std::vector<size_t>, size_t> team_of_groups;
  for (const nlohmann::json& region : report.at("regions")) {
    const auto places = region.at("working_groups").get<std::vector<size_t>>();
    if (places.empty() || places.size() == groups.size()) continue;
    const auto [team, is_new] = team_of_groups.emplace(places, teams_.size());
    team_of_region_.emplace(region.at("name"), team->second);
    std::map<uint64_t, double>& shares = shares_of_region_[region.at("name")] = {{0, 1}};
    for (const nlohmann::json& stretch : region.at("working_shares"))
      shares[stretch.at("first_step")] = stretch.at("share");
    if (!is_new) continue;
    std::vector<RankRange>& ranks = teams_.emplace_back();
    for (const size_t place : places) {
      for (const nlohmann::json& range : groups.at(place).at("ranks"))
        ranks.push_back({range.at("first"), range.at("count")});
    }
    std::ranges::sort(ranks, {}, &RankRange::first);
  }
}

const std::vector<RankRange>* Workers::in(const query::Trace& trace, size_t column) const {
  const auto found = team_of_region_.find(valid_utf8(trace.regions()[column].name));
  return found == team_of_region_.end() ? nullptr : &teams_[found->second];
}

double Workers::share_in(const query::Trace& trace, size_t column, uint64_t step) const {
  const auto& shares = shares_of_region_.at(valid_utf8(trace.regions()[column].name));
  return std::prev(shares.upper_bound(step))->second;
}

bool Workers::are_steady_in(StepRange steps) const {
  return std::ranges::all_of(shares_of_region_, [&](const auto& of) {
    return of.second.upper_bound(steps.first) == of.second.lower_bound(steps.end());
  });
}

size_t Workers::bytes() const {
  return sum_of(teams_, [](const auto& ranks) { return ranks.size() * sizeof(RankRange); });
}

}  // namespace laggard::view
