// How many aggregators a run needs, and on which hosts they and the stores go. Pure functions.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace laggard::launch {

inline constexpr uint32_t kMaxAggregatorsOnHost = 16;

// Enough that none holds more than eight tiles, and one more to take over.
uint32_t aggregators_for(uint32_t tiles);

// Whether the rest of that many can hold the tiles of those that are `lost`.
bool can_lose(uint32_t lost, uint32_t aggregators);

// Each list is in the order of the hosts' names. Roles of one kind get hosts that are far apart in
// it.
struct Allocation {
  std::vector<std::string> spare;  // Hosts without a process of the application.
  std::vector<std::string> busy;
};

// Three hosts, which differ if there are three. Spare ones come first, but none gets two while
// there is a busy one: losing a spare host must cost nothing.
std::vector<std::string> place_stores(const Allocation& hosts);

// The host of each aggregator. `count` is the user's choice, or zero.
std::vector<std::string> place_aggregators(const Allocation& hosts, uint32_t tiles, uint32_t count);

}  // namespace laggard::launch
