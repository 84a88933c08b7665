// Compares a line's prediction with the truth, in exact integers wherever it is close. Callable
// from any thread.
#pragma once

#include "codec/decode/frozen/pass.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// For one live line. Keeps references to its arguments.
class CorrectionFit {
 public:
  CorrectionFit(const Tile& tile, const TileSource& source, size_t window, size_t region,
                const Lattice& lattice);

  // More than the rounding of floats can hide of an error.
  float margin_ns() const { return margin_ns_; }
  // Without a guard, a value this near to its capped prediction needs no correction.
  float near_ns() const { return even_ ? tolerance_ns_ - margin_ns_ : 0; }

  // Floats decide the usual case, of one full stride. `value_ns` is the source's capped value.
  int64_t strides(uint32_t at, float value_ns, float predicted_ns) const {
    const float error_ns = value_ns - between(predicted_ns, 0, ceiling_ns_);
    const bool one = std::abs(std::abs(error_ns) - 2 * tolerance_ns_) < tolerance_ns_ - margin_ns_;
    if (even_ && one && value_ns < ceiling_ns_) return error_ns < 0 ? -1 : 1;
    return exact_strides(at, value_ns, predicted_ns);
  }

 private:
  int64_t exact_strides(uint32_t at, float value_ns, float predicted_ns) const;

  const Tile& tile_;
  const TileSource& source_;
  const Lattice& lattice_;
  size_t window_;
  size_t region_;
  float ceiling_ns_;
  float tolerance_ns_;
  float margin_ns_;
  bool even_;  // Whether all strides are twice the tolerance, from the prediction itself.
};

// Appends a correction for every value that is out of bounds.
void find_corrections(const Tile& tile, const TileSource& source, size_t window, size_t region,
                      Grain grain, ConstLine predicted, Symbols& corrections);
void find_level_corrections(ConstLine level, ConstLine predicted, float step_ns,
                            Symbols& corrections);

}  // namespace laggard::codec
