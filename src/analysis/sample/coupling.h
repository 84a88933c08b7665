// Whom ranks wait for, and so how long some work takes them. It is found by playing the recorded
// work under the couplings that programs have, and keeping those that give the recorded waits.
// Fitting uses all workers; after that any thread may read it.
#pragma once

#include <span>
#include <vector>

#include "analysis/sample/phases.h"

namespace laggard::analysis {

// Each rank waits for its team, and for one neighbour in each direction.
struct Partners {
  bool everyone = false;
  std::vector<uint32_t> teams = {};  // For each rank, the first of its team. Empty if it is alone.
  std::vector<uint32_t> strides = {};  // Of a grid's dimensions, and last the number of ranks.
  bool wraps = false;

  // Whether these all wait for each other.
  bool joins(std::span<const uint32_t> ranks) const;
  // From when each rank arrives to when it may leave. `pull` stands in for partners that are not
  // known: it is the share of its lead over the last rank that each gives up.
  void wait(std::span<const float> arrivals, float pull, std::span<float> ends) const;
};

struct Coupling {
  // Everyone, whichever others were found, and nobody.
  std::vector<Partners> partners = {{.everyone = true}, {}};
  std::vector<uint8_t> waits = {};  // By plane and phase: for which of them. Empty for barriers.
  double misfit_ns = 0;             // How far the played waits were off, summed over the steps.

  bool is_loose() const { return partners.size() > 2; }
  const Partners& at(size_t place) const {
    return waits.empty() ? partners.back() : partners[waits[place]];
  }
};

// It may cut the phases anew. The planes must be the program's steps, one after the other.
Coupling fit_coupling(const Series& series, const Sample& sample, const std::vector<Peers>& groups,
                      Phases& phases);

}  // namespace laggard::analysis
