// Loops over a line of ranks, compiled once for each instruction set and chosen at run time. Every
// element sees the same operations in the same order on all of them, so results are bit-identical.
// Callable from any thread.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "model/huge_pages.h"

namespace laggard::codec {

enum class InstructionSet { kBaseline, kAvx2, kAvx512 };

InstructionSet best_instruction_set();
// The set in use. Tests lower it.
extern std::atomic<InstructionSet> instruction_set;

#ifdef __x86_64__
template <typename Work>
[[gnu::target("avx2,bmi,bmi2"), gnu::flatten]] auto with_avx2(Work work) {
  return work();
}
template <typename Work>
[[gnu::target("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2"), gnu::flatten]] auto with_avx512(
    Work work) {
  return work();
}
#endif

template <typename Work>
auto vectorized(Work work) {
#ifdef __x86_64__
  const InstructionSet set = instruction_set.load(std::memory_order_relaxed);
  if (set == InstructionSet::kAvx512) return with_avx512(work);
  if (set == InstructionSet::kAvx2) return with_avx2(work);
#endif
  return work();
}

// Calls body(i) for each i below `count`. No call may depend on another. Capture by value.
template <typename Body>
void for_lanes(size_t count, Body body) {
  vectorized([=] {
#pragma omp simd
    for (size_t i = 0; i < count; ++i) body(i);
  });
}

// Adds up value(i) in 64 interleaved partial sums, which are then folded in halves.
template <typename Value>
float sum_lanes(size_t count, Value value) {
  return vectorized([=] {
    constexpr size_t kLanes = 64;
    alignas(64) float sums[kLanes] = {};
    size_t first = 0;
    for (; first + kLanes <= count; first += kLanes) {
#pragma GCC unroll 4
      for (size_t part = 0; part < kLanes; part += 16) {
#pragma omp simd
        for (size_t lane = 0; lane < 16; ++lane) sums[part + lane] += value(first + part + lane);
      }
    }
#pragma omp simd
    for (size_t i = first; i < count; ++i) sums[i - first] += value(i);
#pragma GCC unroll 6
    for (int level = 1; level <= 6; ++level) {
      const size_t half = kLanes >> level;
      for (size_t lane = 0; lane < half; ++lane) sums[lane] += sums[lane + half];
    }
    return sums[0];
  });
}

// A bit for each of up to 64 flags that are 0 or 1. It reads them in whole eights.
inline uint64_t bits_of(const uint8_t* flags, size_t count) {
  uint64_t bits = 0;
  for (size_t first = 0; first < count; first += 8) {
    uint64_t eight = 0;
    std::memcpy(&eight, flags + first, 8);
    bits |= (eight * 0x0102'0408'1020'4080) >> 56 << first;  // The product's top byte gathers them.
  }
  return bits;
}

// Calls take(i), in order, for each i below `count` that passes `test`. Quick when few do.
template <typename Test, typename Take>
void for_lanes_where(size_t count, Test test, Take take) {
  constexpr size_t kBatch = 1024;
  alignas(64) std::array<uint8_t, kBatch + 64> passed;
  for (size_t first = 0; first < count; first += kBatch) {
    const size_t size = std::min(kBatch, count - first);
    for_lanes(size, [=, to = passed.data()](size_t i) { to[i] = test(first + i); });
    std::fill_n(&passed[size], 64, 0);
    for (size_t word = 0; word < size; word += 64) {
      for (uint64_t mask = bits_of(&passed[word], 64); mask != 0; mask &= mask - 1) {
        take(first + word + std::countr_zero(mask));
      }
    }
  }
}
static_assert(std::endian::native == std::endian::little);

// By value, unlike std::min and std::max, so that they vectorise. A NaN in `a` gives `b`.
constexpr float lesser(float a, float b) { return a < b ? a : b; }
constexpr float greater(float a, float b) { return a > b ? a : b; }
constexpr float between(float value, float low, float high) {
  return lesser(greater(value, low), high);
}
// To the nearest whole number, for magnitudes below 2^22.
inline float nearest(float value) { return (value + 0x1.8p23F) - 0x1.8p23F; }

// Added to a value that fades, so that it never becomes subnormal and slow.
inline constexpr float kTrace = 0x1p-20F;

using Line = std::span<float>;
using ConstLine = std::span<const float>;

template <typename Value>
void fill(Line line, Value value) {
  for_lanes(line.size(), [=](size_t i) { line[i] = value(i); });
}

float sum(ConstLine line);
// Of a line without negative values.
float least_of(ConstLine line);
float dot(ConstLine a, ConstLine b);
void add_scaled(Line to, float factor, ConstLine from);

struct ScaledLine {
  float factor = 0;
  ConstLine line;
};
// The same as add_scaled for each term in turn, with fewer loads and stores.
void add_terms(Line to, std::span<const ScaledLine> terms);

// Equally long lines in memory that is kept from one tile to the next.
class Lines {
 public:
  // Old values are not cleared.
  void reshape(size_t count, size_t length) {
    length_ = length;
    stride_ = (length + 15) / 16 | 1;  // Odd, so that lines do not compete for the same cache sets.
    if (chunks_.size() < count * stride_) resize_on_huge_pages(chunks_, count * stride_);
  }
  void assign(size_t count, size_t length, float value) {
    reshape(count, length);
    for (size_t index = 0; index < count; ++index) std::ranges::fill((*this)[index], value);
  }
  Line operator[](size_t index) {
    return {reinterpret_cast<float*>(chunks_.data() + index * stride_), length_};
  }
  ConstLine operator[](size_t index) const {
    return {reinterpret_cast<const float*>(chunks_.data() + index * stride_), length_};
  }

 private:
  struct alignas(64) Chunk {
    float values[16];
  };
  size_t length_ = 0;
  size_t stride_ = 0;
  std::vector<Chunk> chunks_;
};

}  // namespace laggard::codec
