#include "codec/decode/frozen/lattice.h"

namespace laggard::codec {

Lattice::Lattice(const LineFacts& line, Grain grain)
    : floor_ns_(line.tolerance_ns >> grain.guard),
      tolerance_ns_(line.tolerance_ns),
      ceiling_ns_(line.ceiling_ns),
      tick_ns_(grain.tick_ns),
      length_ns_(tick_ns_ == 0 ? 2 * tolerance_ns_ + 1
                               : (2 * tolerance_ns_ / tick_ns_ + 1) * tick_ns_),
      middle_ns_((length_ns_ - tick_ns_) / 2),
      even_from_ns_(grain.guard == 0 ? -length_ns_ : (kAllowedPart + 1) * tolerance_ns_ + 1),
      rough_{static_cast<float>(ceiling_ns_), static_cast<float>(tick_ns_),
             static_cast<float>(middle_ns_)} {}

int64_t Lattice::allowance_ns(int64_t value_ns) const {
  return std::clamp(value_ns / kAllowedPart, floor_ns_, tolerance_ns_);
}

// The farthest point that may stand for the first value which `point` may not stand for.
int64_t Lattice::next_point(int64_t point, bool upward) const {
  if (upward) {
    const int64_t beyond =
        point + std::clamp(point / (kAllowedPart - 1), floor_ns_, tolerance_ns_) + 1;
    return beyond + allowance_ns(beyond);
  }
  const int64_t beyond =
      point - std::clamp(point / (kAllowedPart + 1), floor_ns_, tolerance_ns_) - 1;
  return beyond - allowance_ns(beyond);
}

// How many full strides lead from `point` in this direction, up to `wanted`.
int64_t Lattice::even_strides(int64_t point, bool upward, int64_t wanted) const {
  const int64_t room = point - even_from_ns_;
  if (room < 0) return 0;
  if (upward || __int128{wanted} * length_ns_ <= room + length_ns_) return wanted;
  return room / length_ns_ + 1;
}

int64_t Lattice::strides_to(int64_t origin_ns, int64_t value_ns) const {
  const bool upward = value_ns > origin_ns;
  const int64_t sign = upward ? 1 : -1;
  const int64_t allowed_ns = allowance_ns(value_ns);
  int64_t point = origin_ns;
  int64_t count = 0;
  for (;;) {
    const int64_t short_ns = sign * (value_ns - point) - allowed_ns;
    if (short_ns <= 0) return sign * count;
    const int64_t wanted = short_ns <= length_ns_ ? 1 : (short_ns + length_ns_ - 1) / length_ns_;
    const int64_t even = even_strides(point, upward, wanted);
    point = even > 0 ? point + sign * even * length_ns_ : next_point(point, upward);
    count += std::max<int64_t>(even, 1);
  }
}

int64_t Lattice::stride(int64_t origin_ns, int64_t strides) const {
  const bool upward = strides > 0;
  const int64_t sign = upward ? 1 : -1;
  int64_t point = origin_ns;
  for (int64_t left = sign * strides; left > 0 && (upward || point >= 0);) {
    const int64_t even = even_strides(point, upward, left);
    const bool far_out = __int128{even} * length_ns_ > 4 * (ceiling_ns_ + length_ns_);
    if (far_out) return upward ? ceiling_ns_ : 0;
    point = even > 0 ? point + sign * even * length_ns_ : next_point(point, upward);
    left -= std::max<int64_t>(even, 1);
  }
  return std::clamp<int64_t>(point, 0, ceiling_ns_);
}

}  // namespace laggard::codec
