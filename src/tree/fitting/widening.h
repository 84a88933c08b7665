// Where to sum steps into windows, so as to lose the least for the bytes saved. A pure function.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "model/block_shape.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

struct Widening {
  std::vector<uint32_t> widths;  // The steps of each window. None spans a gap.
  double bytes = 0;
  double loss = 0;
};

// The best that there is for its bytes, each smaller than the one before. They begin with single
// steps, which `shape` must have. `bytes_of` prices one window of so many steps.
std::vector<Widening> widenings_of(const BlockShape& shape, const wire::Noise& noise,
                                   const std::function<double(uint32_t steps)>& bytes_of);

}  // namespace laggard::tree
