// A quick look at a block that may not fit the budget: what each region would cost under each
// bound, and which steps are alike. It only guides the search for a rung, so it needs to know
// nothing of the codec. Leaves measure a sample of their ranks and parents add up. Pure functions.
#pragma once

#include <cstdint>
#include <vector>

#include "model/block_shape.h"
#include "summary/summary.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

// The bounds that a region may have, from the one that was asked for to zero, which is none.
std::vector<uint32_t> notches_from(uint32_t asked_ppm);

// `shape` has full detail, and `tallies` are those of all ranks.
wire::Noise measure_noise(const BlockShape& shape, const Tallies& tallies, const GridSource& steps);

// The noise of no ranks, to add others to.
wire::Noise no_noise(const BlockShape& shape);
// Throws Error unless `more` is of the same block.
void add_noise(wire::Noise& sum, const wire::Noise& more);

// For windows that keep no sums of their steps, which then differ by those too.
wire::Noise without_sums(wire::Noise noise, const BlockShape& shape, const Tallies& tallies);

// No window is so wide that it has this step and an earlier one than the result. Noise.unlikeness
// is zero for those.
inline size_t earliest_beside(size_t step) {
  return step - std::min<size_t>(step, kBlockSteps - 1);
}

// Where Noise.unlikeness has two saved steps, by their places in the block.
inline int pair_of(size_t earlier, size_t later) {
  return static_cast<int>(later * (later - 1) / 2 + earlier);
}

}  // namespace laggard::tree
