// Finds the ranks that stand out from their peers. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "analysis/sample/peers.h"

namespace laggard::analysis {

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

}  // namespace laggard::analysis
