// Where to sum steps into windows, so as to lose little. A pure function.
#pragma once

#include <cstdint>
#include <vector>

#include "model/block_shape.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

using Widths = std::vector<uint32_t>;  // The steps of each window. None spans a gap.

// They begin with single steps, which `shape` must have. Each has one window fewer than the one
// before, and loses the least that so many can.
std::vector<Widths> widenings_of(const BlockShape& shape, const wire::Noise& noise);

}  // namespace laggard::tree
