// The last word on each value, in exact integers: whatever the prediction was, a correction moves
// it a whole number of strides to within its allowance. Immutable once built.
#pragma once

#include <cmath>
#include <cstdint>

#include "codec/decode/frozen/frame.h"
#include "codec/lanes.h"

namespace laggard::codec {

// A value may be off by a quarter of itself, but always by the floor and never by more than the
// tolerance. So a threefold slowdown of a lightly loaded rank stays visible, and none is invented.
inline constexpr int kAllowedPart = 4;
inline constexpr int kMaxGuard = 5;

// How one region of one tile is quantised. At most one of the two is set.
struct Grain {
  int guard = 0;        // The floor is the tolerance halved this many times.
  int64_t tick_ns = 0;  // All values are multiples of this, because the timer is coarse.
};

// The allowance in floats, for the encoder's searches.
struct Allowance {
  float floor_ns;
  float tolerance_ns;

  float operator()(float value_ns) const {
    return between(value_ns * (1.0F / kAllowedPart), floor_ns, tolerance_ns);
  }
};

// With a tick, each point is the middle of as many multiples as the tolerance can span.
class Lattice {
 public:
  Lattice(const LineFacts& line, Grain grain);

  Allowance allowance() const {
    return {static_cast<float>(floor_ns_), static_cast<float>(tolerance_ns_)};
  }
  int64_t length_ns() const { return length_ns_; }
  // Whether it has neither a tick nor a guard.
  bool even() const { return tick_ns_ == 0 && even_from_ns_ < 0; }

  // The point that strides start from. Any float gives one, even a NaN.
  int64_t origin(float predicted_ns) const {
    if (tick_ns_ == 0) return std::min(static_cast<int64_t>(capped(predicted_ns)), ceiling_ns_);
    return static_cast<int64_t>(first_tick(predicted_ns)) * tick_ns_ + middle_ns_;
  }
  // The same, give or take the rounding of floats.
  float rough_origin(float predicted_ns) const {
    if (tick_ns_ == 0) return capped(predicted_ns);
    return first_tick(predicted_ns) * rough_.tick_ns + rough_.middle_ns;
  }

  // The value lies from zero to the ceiling, and so does the result of `stride`.
  int64_t strides_to(int64_t origin_ns, int64_t value_ns) const;
  int64_t stride(int64_t origin_ns, int64_t strides) const;

 private:
  float capped(float predicted_ns) const { return between(predicted_ns, 0, rough_.ceiling_ns); }
  float first_tick(float predicted_ns) const {
    return std::floor((capped(predicted_ns) - rough_.middle_ns) / rough_.tick_ns + 0.5F);
  }
  int64_t allowance_ns(int64_t value_ns) const;
  int64_t next_point(int64_t point, bool upward) const;
  int64_t even_strides(int64_t point, bool upward, int64_t wanted) const;

  int64_t floor_ns_;
  int64_t tolerance_ns_;
  int64_t ceiling_ns_;
  int64_t tick_ns_;
  int64_t length_ns_;
  int64_t middle_ns_;
  int64_t even_from_ns_;  // From here up strides have that length. Below lie a dozen shorter ones.
  struct {
    float ceiling_ns, tick_ns, middle_ns;
  } rough_;
};

}  // namespace laggard::codec
