// Sums over a line. They are of integers, so their order cannot matter.
#pragma once

#include "codec/decode/v2/stepwise/packed/packs.h"

LAGGARD_PACKED_BEGIN

using FourInts = int32_t __attribute__((vector_size(16)));
using FourFloats = float __attribute__((vector_size(16)));

// Folds a pack in halves, down to four elements.
template <typename Pack>
FourInts fold(Pack pack) {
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

inline FourInts totals(Ints a, Ints b, Ints c = Ints{}, Ints d = Ints{}) {
  const FourInts p = fold(a), q = fold(b), r = fold(c), s = fold(d);
  const FourInts low =
      __builtin_shufflevector(p, q, 0, 4, 1, 5) + __builtin_shufflevector(p, q, 2, 6, 3, 7);
  const FourInts high =
      __builtin_shufflevector(r, s, 0, 4, 1, 5) + __builtin_shufflevector(r, s, 2, 6, 3, 7);
  return __builtin_shufflevector(low, high, 0, 1, 4, 5) +
         __builtin_shufflevector(low, high, 2, 3, 6, 7);
}

inline int32_t total(Ints pack) {
  const FourInts four = fold(pack);
  return four[0] + four[1] + four[2] + four[3];
}

inline Ints pair_sums(Shorts pack) { return pair_products(pack, all(1)); }

// Adds the totals of kCount packs to `sums`, in whole fours.
template <size_t kCount>
[[gnu::always_inline]] inline void add_totals(const Ints (&parts)[kCount + 3], float* sums) {
#pragma GCC unroll 4
  for (size_t k = 0; k < kCount; k += 4) {
    const FourInts more = totals(parts[k], parts[k + 1], parts[k + 2], parts[k + 3]);
    const FourFloats four =
        load_as<FourFloats>(sums + k) + __builtin_convertvector(more, FourFloats);
    std::memcpy(sums + k, &four, sizeof four);
  }
}

// The same with the products of `line` and each of kCount others.
template <size_t kCount>
[[gnu::always_inline]] inline void add_products(const int16_t* line, const int16_t* const* others,
                                                size_t length, float* sums) {
  Ints parts[kCount + 3] = {};
  for (size_t first = 0; first < length; first += kLanes) {
#pragma GCC unroll 4
    for (size_t i = 0; i < kLanes; i += kShorts) {
      const Shorts own = load(line + first + i);
#pragma GCC unroll 8
      for (size_t k = 0; k < kCount; ++k)
        parts[k] += pair_products(own, load(others[k] + first + i));
    }
  }
  add_totals<kCount>(parts, sums);
}

LAGGARD_PACKED_END
