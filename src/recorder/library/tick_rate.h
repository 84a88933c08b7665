// Turns a clock's ticks into nanoseconds and back, in fixed point. Floating point would raise the
// program's FE_INEXACT, or trap, and would follow its rounding mode. Plain arithmetic.
#pragma once

#include <algorithm>
#include <cstdint>

#include "model/limits.h"

namespace laggard {

class TickRate {
 public:
  // A nanosecond a tick.
  TickRate() = default;
  // All ticks take no time unless both are positive.
  TickRate(int64_t ns, int64_t ticks)
      : scaled_(ns <= 0 || ticks <= 0 ? 0
                                      : at_most((Wide(ns) << kFractionBits) / ticks, kSlowest)) {}

  bool is_zero() const { return scaled_ == 0; }

  // A counter that stepped back gives zero. One that leapt gives a value that the ring refuses.
  int64_t to_ns(int64_t ticks) const {
    if (ticks <= 0) return 0;
    return at_most(Wide(static_cast<uint64_t>(ticks)) * scaled_ >> kFractionBits, kMaxStepNs + 1);
  }
  int64_t to_ticks(int64_t ns) const {
    return is_zero() ? ns : at_most((Wide(ns) << kFractionBits) / scaled_, kMaxStepNs + 1);
  }

  // For the agent. Both operations are exact, so they raise no flag.
  double ns_a_tick() const {
    return static_cast<double>(static_cast<int64_t>(scaled_)) * (1.0 / kOne);
  }

 private:
  using Wide = unsigned __int128;

  static constexpr int kFractionBits = 44;
  static constexpr int64_t kOne = int64_t{1} << kFractionBits;
  static constexpr int64_t kSlowest = int64_t{1} << 53;  // A counter of 2 MHz.

  static int64_t at_most(Wide value, int64_t most) {
    return static_cast<int64_t>(std::min<Wide>(value, most));
  }

  uint64_t scaled_ = kOne;
};

}  // namespace laggard
