// Ranks that pass a step's work through stages in micro-batches, forward and back again, as the
// training of a large model does. Plain data and pure functions.
#pragma once

#include <cstdint>
#include <span>

namespace laggard::analysis {

// Each stage sends as many batches ahead as there are stages after it, and then takes one forward
// and one backward in turn. So the first stage ends last, and each is idle for a part of the step.
struct Pipeline {
  uint32_t stages = 1;
  uint32_t stride = 1;  // From a rank to the one that has its place in the next stage.
  uint32_t batches = 1;
  uint32_t team_size = 1;  // So many consecutive ranks meet after each batch.

  uint32_t stage_of(size_t rank) const { return rank / stride % stages; }
  // Moves each rank's clock from when it is ready to when it has done its last batch.
  // Its `transfers`, if any are given, are shared out among the batches that it receives.
  void pass(std::span<const float> work, std::span<float> clocks,
            std::span<const float> transfers = {}) const;
  bool operator==(const Pipeline&) const = default;
};

}  // namespace laggard::analysis
