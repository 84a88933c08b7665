// Vectors for the code in this folder, which is compiled once for each instruction set
// into a namespace of its own. Each element sees the same operations on all of them. The loops here
// are too long and too full of choices for a compiler to vectorise well, as lanes.h would ask of
// it.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "codec/lanes.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

// The instruction set is given to our own functions alone. A compiler flag would also give it to
// the inline functions of other headers, of which the linker keeps any one copy.
#define LAGGARD_PRAGMA(...) _Pragma(#__VA_ARGS__)
#ifdef __clang__
#define LAGGARD_TARGET(set) \
  LAGGARD_PRAGMA(clang attribute push(__attribute__((target(set))), apply_to = function))
#define LAGGARD_TARGET_END LAGGARD_PRAGMA(clang attribute pop)
#else
#define LAGGARD_TARGET(set) LAGGARD_PRAGMA(GCC push_options) LAGGARD_PRAGMA(GCC target(set))
#define LAGGARD_TARGET_END LAGGARD_PRAGMA(GCC pop_options)
#endif

// The pragmas come last, because g++ 16 drops what follows them in a macro.
#if LAGGARD_PACK == 16
#define LAGGARD_PACKED_BEGIN         \
  namespace laggard::codec::avx512 { \
  LAGGARD_TARGET("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2,popcnt")
#define LAGGARD_PACKED_END \
  }                        \
  LAGGARD_TARGET_END
#elif LAGGARD_PACK == 8
#define LAGGARD_PACKED_BEGIN       \
  namespace laggard::codec::avx2 { \
  LAGGARD_TARGET("avx2,bmi,bmi2,popcnt")
#define LAGGARD_PACKED_END \
  }                        \
  LAGGARD_TARGET_END
#else
#define LAGGARD_PACK 4
#define LAGGARD_PACKED_BEGIN namespace laggard::codec::baseline {
#define LAGGARD_PACKED_END }
#endif

LAGGARD_PACKED_BEGIN

using codec::between;
using codec::greater;
using codec::lesser;

inline constexpr size_t kPack = LAGGARD_PACK;
inline constexpr size_t kShorts = 2 * kPack;
// The format works on this many places at a time, whatever a pack holds.
inline constexpr size_t kLanes = 32;

// Integers wrap around: this folder is compiled with -fwrapv.
using Shorts = int16_t __attribute__((vector_size(4 * kPack)));
using Ints = int32_t __attribute__((vector_size(4 * kPack)));
using Words = uint32_t __attribute__((vector_size(4 * kPack)));
using Floats = float __attribute__((vector_size(4 * kPack)));

template <typename Pack, typename Element>
inline Pack load_as(const Element* from) {
  Pack pack;
  std::memcpy(&pack, from, sizeof pack);
  return pack;
}
inline Shorts load(const int16_t* from) { return load_as<Shorts>(from); }
inline Floats load(const float* from) { return load_as<Floats>(from); }
// Unlike memcpy, these tell the compiler that no other type can change.
inline void store(int16_t* to, Shorts pack) {
  using Unaligned __attribute__((aligned(2))) = Shorts;
  *reinterpret_cast<Unaligned*>(to) = pack;
}
inline void store(float* to, Floats pack) {
  using Unaligned __attribute__((aligned(4))) = Floats;
  *reinterpret_cast<Unaligned*>(to) = pack;
}

inline Shorts all(int value) { return static_cast<int16_t>(value) + Shorts{}; }
inline Floats all(float value) { return value - Floats{}; }
inline Ints counting_from(int32_t first) {
  static constexpr int32_t kCounts[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load_as<Ints>(kCounts) + first;
}
inline Floats to_floats(Ints pack) { return __builtin_convertvector(pack, Floats); }
inline Ints to_ints(Floats pack) { return __builtin_convertvector(pack, Ints); }

// A pack's even elements are half 0, and its odd ones half 1. This gives each 16 more low bits.
inline Ints raised(Shorts pack, int half) {
  return Ints(half == 0 ? Words(pack) << 16 : Words(pack) & 0xFFFF'0000);
}
inline Ints widened(Shorts pack, int half) { return raised(pack, half) >> 16; }
inline Shorts narrowed(const Ints (&halves)[2]) {
  return Shorts((Words(halves[0]) & 0xFFFF) | Words(halves[1]) << 16);
}

// `times` is the nearest to a * b / 2^15, and `pair_products` adds up neighbouring products.
// `bits_where` has a bit for each element whose `test` is negative. Of such elements, `keep` writes
// those of `pack` to the start of `to`, and `take` gives each the next word, and others 0. Both
// advance their pointer, and may touch a whole pack's worth of memory.
#if LAGGARD_PACK == 16
inline Shorts times(Shorts a, Shorts b) {
  return Shorts(_mm512_mulhrs_epi16(__m512i(a), __m512i(b)));
}
inline Ints pair_products(Shorts a, Shorts b) {
  return Ints(_mm512_madd_epi16(__m512i(a), __m512i(b)));
}
inline Shorts lesser(Shorts a, Shorts b) {
  return Shorts(_mm512_min_epi16(__m512i(a), __m512i(b)));
}
inline Shorts greater(Shorts a, Shorts b) {
  return Shorts(_mm512_max_epi16(__m512i(a), __m512i(b)));
}
inline Shorts magnitude(Shorts pack) { return Shorts(_mm512_abs_epi16(__m512i(pack))); }
inline uint32_t bits_where(Shorts test) { return _mm512_movepi16_mask(__m512i(test)); }
inline void keep(Ints test, Ints pack, int32_t*& to) {
  const __mmask16 mask = _mm512_movepi32_mask(__m512i(test));
  _mm512_storeu_si512(to, _mm512_maskz_compress_epi32(mask, __m512i(pack)));
  to += __builtin_popcount(mask);
}
inline Words take(Ints test, const uint16_t*& from) {
  const __mmask16 mask = _mm512_movepi32_mask(__m512i(test));
  const __m512i next = _mm512_maskz_cvtepu16_epi32(0xFFFF, load_as<__m256i>(from));
  from += __builtin_popcount(mask);
  return Words(_mm512_maskz_expand_epi32(mask, next));
}
#elif LAGGARD_PACK == 8
// For each mask of eight bits, where each element comes from.
struct Shuffles {
  constexpr Shuffles() {
    for (size_t mask = 0; mask < 256; ++mask) {
      for (uint32_t bit = 0, count = 0; bit < 8; ++bit) {
        taken[mask][bit] = ~0U;
        if ((mask >> bit & 1) == 0) continue;
        kept[mask][count] = bit;
        taken[mask][bit] = 0xFFFF'0100 + 0x0202 * count++;
      }
    }
  }
  alignas(32) uint32_t kept[256][8] = {};
  alignas(32) uint32_t taken[256][8] = {};  // Byte by byte, and zero for 0xFF.
};
inline constexpr Shuffles kShuffles;

inline Shorts times(Shorts a, Shorts b) {
  return Shorts(_mm256_mulhrs_epi16(__m256i(a), __m256i(b)));
}
inline Ints pair_products(Shorts a, Shorts b) {
  return Ints(_mm256_madd_epi16(__m256i(a), __m256i(b)));
}
inline Shorts lesser(Shorts a, Shorts b) {
  return Shorts(_mm256_min_epi16(__m256i(a), __m256i(b)));
}
inline Shorts greater(Shorts a, Shorts b) {
  return Shorts(_mm256_max_epi16(__m256i(a), __m256i(b)));
}
inline Shorts magnitude(Shorts pack) { return Shorts(_mm256_abs_epi16(__m256i(pack))); }
inline uint32_t bits_where(Shorts test) {
  const auto pack = __m256i(test);
  return _mm_movemask_epi8(
      _mm_packs_epi16(_mm256_castsi256_si128(pack), _mm256_extracti128_si256(pack, 1)));
}
inline void keep(Ints test, Ints pack, int32_t*& to) {
  const uint32_t mask = _mm256_movemask_ps(Floats(test));
  _mm256_storeu_si256(
      reinterpret_cast<__m256i*>(to),
      _mm256_permutevar8x32_epi32(__m256i(pack), load_as<__m256i>(kShuffles.kept[mask])));
  to += __builtin_popcount(mask);
}
inline Words take(Ints test, const uint16_t*& from) {
  const uint32_t mask = _mm256_movemask_ps(Floats(test));
  const __m256i next = _mm256_broadcastsi128_si256(load_as<__m128i>(from));
  from += __builtin_popcount(mask);
  return Words(_mm256_shuffle_epi8(next, load_as<__m256i>(kShuffles.taken[mask])));
}
#else
inline Shorts times(Shorts a, Shorts b) {
  const auto half = [=](int index) {
    return (widened(a, index) * widened(b, index) + (1 << 14)) >> 15;
  };
  return narrowed({half(0), half(1)});
}
inline Ints pair_products(Shorts a, Shorts b) {
  return widened(a, 0) * widened(b, 0) + widened(a, 1) * widened(b, 1);
}
inline Shorts lesser(Shorts a, Shorts b) { return a < b ? a : b; }
inline Shorts greater(Shorts a, Shorts b) { return a > b ? a : b; }
inline Shorts magnitude(Shorts pack) { return greater(pack, -pack); }
inline uint32_t bits_where(Shorts test) {
  uint32_t bits = 0;
  for (size_t i = 0; i < kShorts; ++i) bits |= uint32_t{test[i] < 0} << i;
  return bits;
}
inline void keep(Ints test, Ints pack, int32_t*& to) {
  for (size_t i = 0; i < kPack; ++i) {
    *to = pack[i];
    to += test[i] < 0;
  }
}
inline Words take(Ints test, const uint16_t*& from) {
  Words pack = {};
  for (size_t i = 0; i < kPack; ++i) {
    pack[i] = *from;
    from += test[i] < 0;
  }
  return pack & Words(test >> 31);
}
#endif

inline Shorts between(Shorts pack, Shorts low, Shorts high) {
  return lesser(greater(pack, low), high);
}
inline Shorts within(Shorts pack, Shorts most) { return between(pack, -most, most); }
// As `between` for single floats.
inline Floats within(Floats pack, float most) {
  pack = pack > -most ? pack : all(-most);
  return pack < most ? pack : all(most);
}

// What `times` takes for a factor of nearly 1.
inline constexpr int kWhole = INT16_MAX;
inline int to_short(float value) { return static_cast<int>(between(value, -kWhole, kWhole)); }
inline Shorts fraction(float value) { return all(to_short(value * 0x1p15F)); }

LAGGARD_PACKED_END
