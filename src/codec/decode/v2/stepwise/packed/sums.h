// Several sums over a line in one sweep, with the same rounding whatever a pack holds.
#pragma once

#include "codec/decode/v2/stepwise/packed/packs.h"

LAGGARD_PACKED_BEGIN

// Folds a pack in halves, down to four elements.
template <typename Pack>
auto fold(Pack pack) {
  if constexpr (sizeof pack == 64) {
    return fold(__builtin_shufflevector(pack, pack, 0, 1, 2, 3, 4, 5, 6, 7) +
                __builtin_shufflevector(pack, pack, 8, 9, 10, 11, 12, 13, 14, 15));
  } else if constexpr (sizeof pack == 32) {
    return __builtin_shufflevector(pack, pack, 0, 1, 2, 3) +
           __builtin_shufflevector(pack, pack, 4, 5, 6, 7);
  } else {
    return pack;
  }
}

inline int32_t total(Ints pack) {
  const auto four = fold(pack);
  return four[0] + four[1] + four[2] + four[3];
}

// kCount sums, each in kLanes interleaved parts that are folded in halves at the end.
template <size_t kCount>
class Sums {
 public:
  // Calls terms.add(i, sums) for the packs of a line. That must add to each of the sums.
  template <typename Terms>
  Sums(size_t length, const Terms& terms) {
    Floats parts[kLanes / kPack][kCount];
    for (size_t part = 0; part < kLanes / kPack; ++part) {
      Floats sums[kCount];
#pragma GCC unroll 64
      for (size_t k = 0; k < kCount; ++k) sums[k] = Floats{};
      for (size_t i = part * kPack; i < length; i += kLanes) terms.add(i, sums);
#pragma GCC unroll 64
      for (size_t k = 0; k < kCount; ++k) parts[part][k] = sums[k];
    }
#pragma GCC unroll 64
    for (size_t k = 0; k < kCount; ++k) {
      for (size_t half = kLanes / kPack / 2; half > 0; half /= 2) {
        for (size_t part = 0; part < half; ++part) parts[part][k] += parts[part + half][k];
      }
    }
#pragma GCC unroll 16
    for (size_t k = 0; k < kCount; k += 4) fold_four(parts[0], k);
  }

  float operator[](size_t index) const { return totals_[index]; }

 private:
  using Four = float __attribute__((vector_size(16)));

  static Four fold_two(const Floats* sums, size_t first) {
    const Four a = fold(sums[std::min(first, kCount - 1)]);
    const Four b = fold(sums[std::min(first + 1, kCount - 1)]);
    return __builtin_shufflevector(a, b, 0, 1, 4, 5) + __builtin_shufflevector(a, b, 2, 3, 6, 7);
  }
  void fold_four(const Floats* sums, size_t first) {
    const Four a = fold_two(sums, first);
    const Four b = fold_two(sums, first + 2);
    const Four totals =
        __builtin_shufflevector(a, b, 0, 2, 4, 6) + __builtin_shufflevector(a, b, 1, 3, 5, 7);
    std::memcpy(&totals_[first], &totals, sizeof totals);
  }

  float totals_[(kCount + 3) / 4 * 4];
};

LAGGARD_PACKED_END
