// The coarse band on its way up the tree: a leaf's means, and an inner node's lifting of its
// children's. Pure functions.
#pragma once

#include "codec/codec.h"
#include "codec/decode/frozen/coarse_band.h"

namespace laggard::codec {

// `means_ns` holds `width` means for each window.
Band quantize_means(const Frame& frame, size_t region, size_t width,
                    std::span<const float> means_ns);

std::string pack_bands(const Frame& frame, Bands bands);
Coded lift_children(const Frame& frame, const Tiling& tiling, TreeNode node,
                    std::span<const std::string> children);

}  // namespace laggard::codec
