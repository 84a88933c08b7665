// Who was the slowest, from the exact lists alone. Pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/causes/finding.h"
#include "analysis/series/series.h"
#include "analysis/stalls/stragglers.h"

namespace laggard::analysis {

// A process or a host, by how much it kept the others waiting. Those that tie share a step's cost,
// and a tie among more than the lists hold is put down to nobody.
struct Culprit {
  uint32_t id = 0;  // A rank, or a place in the trace's hosts.
  uint64_t slowest_steps = 0;
  uint64_t listed_steps = 0;  // With a place among the ten, and clearly over the mean.
  double lost_ns = 0;         // The imbalance time of the steps in which it was the slowest.
  std::vector<uint32_t> slowest_moments = {};  // Those steps, as places in the series.
};

enum class Unit : uint8_t { kRank, kHost };

// Those that were ever the slowest or listed, the costliest first.
std::vector<Culprit> find_culprits(const query::Trace& trace, const Series& series, Unit unit);

// Whether a finding already tells of it.
bool is_explained(const Episode& episode, std::span<const Finding> findings);

}  // namespace laggard::analysis
