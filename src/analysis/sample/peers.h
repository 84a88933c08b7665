// Which ranks can be compared with each other. Callable from any thread.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "analysis/sample/sample.h"
#include "query/selection.h"

namespace laggard::analysis {

using query::rank_list;

// Ranks that do the same job.
struct Peers {
  std::string name;
  std::vector<uint32_t> ranks;  // Rising.
  std::vector<uint32_t> few;    // Enough of them to tell what they typically take.
};

inline constexpr size_t kFewRanks = 192;
// And so many, where each costs much.
inline constexpr size_t kFewestRanks = 48;
// A rank works in a region if it takes this share of what another takes there. Less may be a zero
// that was decoded within its tolerance.
inline constexpr float kLeastShareOfRegion = 0.04F;

// The trace's groups, or `only_group` of them. Each is split further if its ranks do their work in
// different regions. Ranks that had left before the series are in none.
std::vector<Peers> find_peers(const query::Trace& trace, const Series& series, const Sample& sample,
                              std::optional<size_t> only_group);

// Zeroes all other ranks, and takes the series' figures from these alone, so that they are no
// longer exact.
void narrow_to(const query::Trace& trace, size_t group, Sample& sample, Series& series);

// Those that are present in a step.
std::vector<uint32_t> present(const query::Trace& trace, uint64_t step,
                              std::span<const uint32_t> ranks);
// Whether a rank is there for all of a moment. It fills only part of the tick in which it ends.
bool fills(const query::Trace& trace, const Moment& moment, uint32_t rank);

// The searches compare whole lines, in which an absent rank's zero would be the yardstick. This
// puts it level with the middle of its peers, or as far below as it was, so that it has no excess.
// Claims and savings leave it out.
void level_absent(const query::Trace& trace, const Series& series, const std::vector<Peers>& groups,
                  Sample& sample);

// Those of all groups, rising.
std::vector<uint32_t> ranks_of(std::span<const Peers> groups);

// A few of the peers that are not among `ranks`.
std::vector<uint32_t> others_than(const Peers& peers, std::span<const uint32_t> ranks);

}  // namespace laggard::analysis
