// Finds the ranks that stand out from their peers, and says who they are. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/peers.h"

namespace laggard::analysis {

// Fewer ranks fit some structure by accident.
inline constexpr size_t kLeastStructure = 4;

struct Who {
  std::vector<uint32_t> ranks;   // Rising.
  std::vector<float> shares;     // Each one's excess over theirs in general: one, unless it varies.
  std::vector<uint32_t> others;  // A few of their peers that do not stand out.
  double excess_ns = 0;
  bool scattered = false;  // Picked one by one, for being high.
};

// `profile` has a time for each of the peers. The set must lie further over the rest than the
// highest of so many would by chance, and by `least_ns` or more. `trait_of` gives another profile,
// which tells apart ranks that only look alike in this one.
std::optional<Who> find_who(const query::Trace& trace, const Peers& peers,
                            std::span<const double> profile,
                            const std::function<std::vector<double>()>& trait_of, double least_ns);

struct Structure {
  std::string text;  // Such as "the first rank of each host (ranks 0, 32, ... 992)".
  std::vector<uint32_t> hosts = {};  // If the ranks are just those of whole hosts.
  bool placed = false;  // Whether where they run tells them from the rest, more than their numbers.
};

Structure structure_of(const query::Trace& trace, std::span<const uint32_t> ranks);

}  // namespace laggard::analysis
