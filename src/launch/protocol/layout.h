// How many aggregators a run needs, and on which hosts they and the stores go. Pure functions.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace laggard::launch {

inline constexpr uint32_t kMaxAggregatorsOnHost = 16;

// Enough that none holds more than eight tiles, and one more to take over.
uint32_t aggregators_for(uint32_t tiles);

// Whether the rest of that many can hold the tiles of those that are `lost`.
bool can_lose(uint32_t lost, uint32_t aggregators);

// By host, a digest of its rack's name. Those that lack one count as one rack.
using Racks = std::map<std::string, uint32_t>;

// Up to `count` of `hosts`, from each rack in turn. Those of one rack are far apart in the list,
// since neighbours share a rack even where nobody tells.
std::vector<std::string> spread(const std::vector<std::string>& hosts, size_t count,
                                const Racks& racks);

// Each list is in the order of the hosts' names.
struct Allocation {
  std::vector<std::string> spare;  // Hosts without a process of the application.
  std::vector<std::string> busy;
  Racks racks = {};
};

// Three hosts, which differ if there are three, as do their racks. Within that, the spare hosts
// together get one store, if there are two busy ones. None gets two while there is a busy one.
std::vector<std::string> place_stores(const Allocation& hosts);

// The host of each aggregator. `count` is the user's choice, or zero.
std::vector<std::string> place_aggregators(const Allocation& hosts, uint32_t tiles, uint32_t count);

}  // namespace laggard::launch
