// The wavelets across a tile's ranks. Pure functions.
#pragma once

#include <vector>

#include "codec/lanes.h"
#include "model/range.h"

namespace laggard::codec {

// Haar suits runs of equal load, CDF 9/7 smooth fields, and none a few isolated ranks.
enum class Wavelet { kHaar, kCdf97, kNone };

// In place, with the coarsest coefficient first. Energy is kept, by CDF 9/7 nearly so.
void transform(Wavelet wavelet, Line line, Line scratch);
void invert(Wavelet wavelet, Line line, Line scratch);

// The runs of coefficients that are coded together, coarsest first.
std::vector<RankRange> subbands(uint32_t ranks);

}  // namespace laggard::codec
