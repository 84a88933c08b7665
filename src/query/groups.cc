#include "query/groups.h"

#include <algorithm>
#include <map>

namespace laggard::query {

Groups::Groups(uint32_t ranks) : groups_{{kAll, {{0, ranks}}}}, runs_{{.end_rank = ranks}} {}

Groups::Groups(const format::Profiles& profiles) {
  std::map<std::string, uint32_t> places;
  uint32_t rank = 0;
  for (int i = 0; i < profiles.places_size(); ++i) {
    const auto& profile = profiles.profiles(static_cast<int>(profiles.places(i)));
    const std::string& name = profile.group();
    const auto [place, is_new] = places.emplace(name, groups_.size());
    if (is_new) groups_.push_back({name.empty() ? kAll : name, {}});
    groups_[place->second].ranks.push_back({rank, profiles.counts(i)});
    rank += profiles.counts(i);
    runs_.push_back({rank, place->second, std::max(profile.threads(), 1U), profile.cores()});
  }
  for (Group& group : groups_) group.ranks = merged(std::move(group.ranks));
}

const Groups::Run& Groups::run_of(uint32_t rank) const {
  return *std::ranges::upper_bound(runs_, rank, {}, &Run::end_rank);
}

}  // namespace laggard::query
