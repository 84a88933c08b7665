// The few causes that a tile's regions share, such as its ranks' cell counts. Each factor is a grid
// of windows by ranks, coded with an unbalanced Haar wavelet in time and a wavelet across
// ranks. Objects belong to one thread.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/symbols.h"
#include "codec/decode/frozen/wavelet.h"
#include "codec/decode/frozen/window_set.h"
#include "codec/lanes.h"
#include "model/limits.h"

namespace laggard::codec {

inline constexpr size_t kMaxFactors = 12;

// One factor's mean over all windows, or its difference between two sets of them.
struct QuantizedLine {
  int step_code = 0;
  Wavelet wavelet = Wavelet::kHaar;
  std::vector<Symbols> bands;  // One for each subband, or none if all are empty.

  float step() const;
};
inline constexpr int kUnitStepCode = 24;
inline constexpr int kMaxStepCode = 127;

// A node of the time tree. `early` holds the first window of the two sets.
struct Split {
  WindowSet early;
  WindowSet late;
  bool parts_eras = false;
  std::vector<QuantizedLine> differences;  // One for each factor.
};

// What the encoder decided. A reader passes an empty one.
struct FactorPlan {
  std::vector<QuantizedLine> means;  // One for each factor.
  std::vector<Split> splits;
};

class Factors {
 public:
  void code(Channel& channel, size_t windows, uint32_t ranks, FactorPlan plan);

  size_t count() const { return count_; }
  ConstLine line(size_t window, size_t factor) const {
    return lines_[span_of_[window] * count_ + factor];
  }
  // Windows with the same span have the same lines.
  size_t span_of(size_t window) const { return span_of_[window]; }
  // Sets of alike windows, such as those between two regrids, in order of their first window.
  const std::vector<WindowSet>& eras() const { return eras_; }
  // A typical size of the factor's values.
  float size(size_t factor) const { return sizes_[factor]; }

 private:
  struct Walk;

  void measure_sizes(uint32_t ranks);

  size_t count_ = 0;
  Lines lines_;
  std::array<uint8_t, kMaxBlockWindows> span_of_{};
  std::vector<WindowSet> eras_;
  std::array<float, kMaxFactors> sizes_{};
};

}  // namespace laggard::codec
