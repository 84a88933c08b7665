// For each rank, the step before which it finished or died. Immutable.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/sequences.h"
#include "query/selection.h"

namespace laggard::analysis {

class Ends {
 public:
  explicit Ends(const query::Trace& trace) : steps_(trace.ranks(), UINT64_MAX) {
    for (const Departure& departure : trace.departures()) {
      for (const uint32_t rank : query::rank_list(departure.ranks)) steps_[rank] = departure.step;
    }
  }

  // Those that took part in a step.
  std::vector<uint32_t> running(uint64_t step, std::span<const uint32_t> ranks) const {
    return filtered(ranks, [&](uint32_t rank) { return step < steps_[rank]; });
  }
  // Of the one that lasted longest.
  uint64_t last(std::span<const uint32_t> ranks) const {
    uint64_t step = 0;
    for (const uint32_t rank : ranks) step = std::max(step, steps_[rank]);
    return step;
  }

 private:
  std::vector<uint64_t> steps_;
};

}  // namespace laggard::analysis
