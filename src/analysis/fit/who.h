// Finds the ranks that stand out from their peers. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "analysis/sample/peers.h"
#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct Who {
  std::vector<uint32_t> ranks;   // Rising.
  std::vector<float> shares;     // Each one's excess over theirs in general: one, unless graded.
  std::vector<uint32_t> others;  // A few of their peers that do not stand out.
  bool graded = false;
  double cost = 0;  // Of naming them, in natural logarithms.

  // Zero for any other rank.
  float share_of(uint32_t rank) const;
  std::vector<float> shares_by_rank(size_t count) const;
};

// `profile` has a figure for each of the peers. The set lies over the rest by `least` or more.
std::optional<Who> find_who(const Replay& replay, const Peers& peers,
                            std::span<const double> profile, double least);

}  // namespace laggard::analysis
