// Vectors of floats for the code in this folder, which is compiled once for each instruction set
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
// Sums and the sign coder work in this many lanes, whatever a pack holds.
inline constexpr size_t kLanes = 16;

using Floats = float __attribute__((vector_size(4 * kPack)));
using Ints = int32_t __attribute__((vector_size(4 * kPack)));
using Shorts = int16_t __attribute__((vector_size(4 * kPack)));
using UnsignedShorts = uint16_t __attribute__((vector_size(4 * kPack)));
using Words = uint32_t __attribute__((vector_size(4 * kPack)));

template <typename Pack = Floats, typename Element>
inline Pack load(const Element* from) {
  Pack pack;
  std::memcpy(&pack, from, sizeof pack);
  return pack;
}
// Unlike memcpy, this tells the compiler that nothing but floats can change.
inline void store(float* to, Floats pack) {
  using Unaligned __attribute__((aligned(4))) = Floats;
  *reinterpret_cast<Unaligned*>(to) = pack;
}

inline Floats all(float value) { return value - Floats{}; }
inline Ints counting_from(int32_t first) {
  static constexpr int32_t kCounts[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load<Ints>(kCounts) + first;
}
inline Floats to_floats(Ints pack) { return __builtin_convertvector(pack, Floats); }
inline Ints to_ints(Floats pack) { return __builtin_convertvector(pack, Ints); }

// lesser and greater are as for single floats. Of the elements whose `test` is negative, `keep`
// writes those of `pack` to the start of `to`, and `take` gives each the next word, and others 0.
// Both advance their pointer, and may touch a whole pack's worth of memory.
// `rounded_product` is the nearest to a * b / 2^15, and `pair_products` adds up neighbouring
// products.
#if LAGGARD_PACK == 16
inline Floats lesser(Floats a, Floats b) { return _mm512_maskz_min_ps(0xFFFF, a, b); }
inline Floats greater(Floats a, Floats b) { return _mm512_maskz_max_ps(0xFFFF, a, b); }
inline void keep(Ints test, Ints pack, int32_t*& to) {
  const __mmask16 mask = _mm512_movepi32_mask(__m512i(test));
  _mm512_storeu_si512(to, _mm512_maskz_compress_epi32(mask, __m512i(pack)));
  to += __builtin_popcount(mask);
}
inline Words take(Ints test, const uint16_t*& from) {
  const __mmask16 mask = _mm512_movepi32_mask(__m512i(test));
  const __m512i next = _mm512_maskz_cvtepu16_epi32(0xFFFF, load<__m256i>(from));
  from += __builtin_popcount(mask);
  return Words(_mm512_maskz_expand_epi32(mask, next));
}
inline Shorts rounded_product(Shorts a, Shorts b) {
  return Shorts(_mm512_mulhrs_epi16(__m512i(a), __m512i(b)));
}
inline Ints pair_products(Shorts a, Shorts b) {
  return Ints(_mm512_madd_epi16(__m512i(a), __m512i(b)));
}
inline Ints widened(const int16_t* from) {
  return Ints(_mm512_maskz_cvtepi16_epi32(0xFFFF, load<__m256i>(from)));
}
#elif LAGGARD_PACK == 8
// For each mask of eight bits, a byte for each element: where it comes from.
struct Shuffles {
  constexpr Shuffles() {
    for (size_t mask = 0; mask < 256; ++mask) {
      for (uint64_t bit = 0, count = 0; bit < 8; ++bit) {
        if ((mask >> bit & 1) == 0) continue;
        kept[mask] |= bit << 8 * count;
        taken[mask] |= count++ << 8 * bit;
      }
    }
  }
  uint64_t kept[256] = {};
  uint64_t taken[256] = {};
};
inline constexpr Shuffles kShuffles;

inline __m256i shuffled(__m256i pack, uint64_t order) {
  return _mm256_permutevar8x32_epi32(pack, _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(order)));
}
inline Floats lesser(Floats a, Floats b) { return _mm256_min_ps(a, b); }
inline Floats greater(Floats a, Floats b) { return _mm256_max_ps(a, b); }
inline void keep(Ints test, Ints pack, int32_t*& to) {
  const int mask = _mm256_movemask_ps(Floats(test));
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(to),
                      shuffled(__m256i(pack), kShuffles.kept[mask]));
  to += __builtin_popcount(mask);
}
inline Words take(Ints test, const uint16_t*& from) {
  const int mask = _mm256_movemask_ps(Floats(test));
  const __m256i next = _mm256_cvtepu16_epi32(load<__m128i>(from));
  from += __builtin_popcount(mask);
  return Words(shuffled(next, kShuffles.taken[mask])) & Words(test >> 31);
}
inline Shorts rounded_product(Shorts a, Shorts b) {
  return Shorts(_mm256_mulhrs_epi16(__m256i(a), __m256i(b)));
}
inline Ints pair_products(Shorts a, Shorts b) {
  return Ints(_mm256_madd_epi16(__m256i(a), __m256i(b)));
}
inline Ints widened(const int16_t* from) {
  return Ints(_mm256_cvtepi16_epi32(load<__m128i>(from)));
}
#else
inline Floats lesser(Floats a, Floats b) { return a < b ? a : b; }
inline Floats greater(Floats a, Floats b) { return a > b ? a : b; }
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
inline Ints even_of(Shorts pack) { return Ints(Words(pack) << 16) >> 16; }
inline Ints odd_of(Shorts pack) { return Ints(pack) >> 16; }
inline Shorts rounded_product(Shorts a, Shorts b) {
  const auto even = Words(even_of(a) * even_of(b) + (1 << 14));
  const auto odd = Words(odd_of(a) * odd_of(b) + (1 << 14));
  return Shorts((even << 1 >> 16) | (odd >> 15 << 16));
}
inline Ints pair_products(Shorts a, Shorts b) {
  return even_of(a) * even_of(b) + odd_of(a) * odd_of(b);
}
inline Ints widened(const int16_t* from) { return Ints{from[0], from[1], from[2], from[3]}; }
#endif

inline Floats lesser(Floats a, float b) { return lesser(a, all(b)); }
inline Floats greater(Floats a, float b) { return greater(a, all(b)); }
inline Floats between(Floats pack, float low, float high) {
  return lesser(greater(pack, low), high);
}
inline Floats magnitude(Floats pack) { return Floats(Ints(pack) & INT32_MAX); }
inline Floats nearest(Floats pack) { return (pack + 0x1.8p23F) - 0x1.8p23F; }

// A positive float's bits are nearly its logarithm, in these parts of an octave.
inline constexpr float kOctave = 0x1p23F;
inline Floats log_bits(Floats pack, float of_zero) {
  return to_floats(Ints(pack) - std::bit_cast<int32_t>(of_zero));
}

LAGGARD_PACKED_END
