// The part of a WatchedProcess that names the places in its book of calls, as their waits are
// named.

#include <algorithm>
#include <map>

#include "paths/watched_process.h"

namespace laggard::paths {

// A call has its phase in its name only where its time has too. Calls that may have come by either
// of two paths are named by their instruction alone.
std::string WatchedProcess::name_of_place(CallPlace place, bool may_be_mixed) {
  std::string name = kCallNames[std::min(place.call, kFinalizeCall)];
  const auto inside = [](std::string inner, const std::string& outer) {
    inner += kInCaller + outer;
    inner.resize(std::min<size_t>(inner.size(), kMaxRegionNameBytes));
    return inner;
  };
  if (const Region* own = own_region({.within = place.within})) return inside(name, own->name);
  if (place.site >= kMaxSites) return name;
  const auto [instruction, of_caller] = paths_.key_of_call(place.site);
  const Function* caller = paths_.caller_of(place.site);
  if (caller == nullptr || (may_be_mixed && instruction != of_caller)) return name;
  name = inside(name, caller->name);
  const Name* phase = may_be_mixed ? nullptr : paths_.divide(place.site, 0).phase;
  if (phase == nullptr) return name;
  std::string in_phase = inside(name, phase->region.name);
  return names_.is_region(in_phase, RegionKind::kWait) ? in_phase : name;
}

std::shared_ptr<const SiteNames> WatchedProcess::name_sites() {
  const TrafficBook& book = file_->traffic;
  const uint32_t used = std::min(book.sums_used.load(), TrafficBook::kSums);
  std::map<std::pair<uint64_t, uint64_t>, int> paths_at;  // By instruction and depth.
  const auto spot_of = [&](uint32_t site) {
    return std::pair<uint64_t, uint64_t>(uint64_t{file_->sites[site].pc},
                                         uint64_t{file_->sites[site].sp});
  };
  for (uint32_t site = 0; site < kMaxSites && file_->sites[site].pc != 0; ++site)
    ++paths_at[spot_of(site)];

  auto names = std::make_shared<SiteNames>(SiteNames{{file_, &book}});
  std::map<std::string, uint32_t> numbers;
  for (const CallSums& sums : std::span(book.sums, used)) {
    const CallPlace place = sums.place;
    const bool may_be_mixed =
        place.is_untold && place.site < kMaxSites && paths_at[spot_of(place.site)] > 1;
    const auto [named, is_new] =
        numbers.emplace(name_of_place(place, may_be_mixed), numbers.size());
    if (is_new)
      names->sites.push_back({named->first, names_.is_region(named->first, RegionKind::kWait)});
    names->site_of_sums.push_back(named->second);
  }
  return names;
}

}  // namespace laggard::paths
