// Says who some ranks are by their structure: hosts, places on hosts, ranges and strides. Pure
// functions.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "query/trace.h"

namespace laggard::analysis {

// Fewer ranks fit some structure by accident.
inline constexpr size_t kLeastStructure = 4;

struct Structure {
  std::string text;  // Such as "the first rank of each host (ranks 0, 32, ... 992)".
  std::vector<uint32_t> hosts = {};  // If the ranks are just those of whole hosts.
  bool placed = false;  // Whether where they run tells them from the rest, more than their numbers.
};

// "ranks 0-15, 64-79, ... 192-207" for runs at a fixed distance, else "ranks 3, 8-11 and 20 more".
std::string numbers_text(std::span<const uint32_t> ranks);

Structure structure_of(const query::Trace& trace, std::span<const uint32_t> ranks);

// Each rank's host, and its place among that host's ranks. Empty if hosts tell no ranks apart.
std::array<std::vector<uint32_t>, 2> placement_of(const query::Trace& trace,
                                                  std::span<const uint32_t> ranks);

// Those of the ranks whose hosts have no other, and enough for that to be no accident.
std::vector<uint32_t> on_whole_hosts(const query::Trace& trace, std::span<const uint32_t> ranks);
// False only if the hosts are known, and the ranks fill none.
bool may_share_a_link(const query::Trace& trace, std::span<const uint32_t> ranks);

}  // namespace laggard::analysis
