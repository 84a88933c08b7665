// The line in hand, as the stages of the stepwise mode pass it on. They work in 16-bit integers, of
// which a pack holds twice as many as of floats. For one thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/cells.h"
#include "codec/decode/v2/stepwise/packed/packs.h"

LAGGARD_PACKED_BEGIN

// A line is coded in four passes, so that a whole pack at a time can lean on its neighbours: ranks
// 0, 4, 8 and so on, then those from 2, from 1 and from 3. Lines are kept in that order, and each
// pass is padded to a multiple of kLanes.
inline constexpr size_t kPasses = 4;

struct Layout {
  explicit Layout(size_t count)
      : ranks(count),
        pass((count + kPasses * kLanes - 1) / (kPasses * kLanes) * kLanes),
        length(kPasses * pass) {}

  size_t place_of(size_t rank) const { return (rank % 2 * 2 + rank / 2 % 2) * pass + rank / 4; }
  // Both lines are padded.
  void deal(const int16_t* __restrict in_order, int16_t* __restrict to) const {
    const size_t m = pass;
#pragma omp simd
    for (size_t j = 0; j < m; ++j) {
      to[j] = in_order[4 * j];
      to[2 * m + j] = in_order[4 * j + 1];
      to[m + j] = in_order[4 * j + 2];
      to[3 * m + j] = in_order[4 * j + 3];
    }
  }
  void gather(const int16_t* __restrict from, int16_t* __restrict in_order) const {
    const size_t m = pass;
#pragma omp simd
    for (size_t j = 0; j < m; ++j) {
      in_order[4 * j] = from[j];
      in_order[4 * j + 1] = from[2 * m + j];
      in_order[4 * j + 2] = from[m + j];
      in_order[4 * j + 3] = from[3 * m + j];
    }
  }
  // Deals `values` times `factor`, cut off at `most` either way. Uses up `scratch`.
  void deal(ConstLine values, float factor, float most, int16_t* __restrict scratch,
            int16_t* to) const {
    const float* const from = values.data();
#pragma omp simd
    for (size_t i = 0; i < ranks; ++i) {
      scratch[i] = static_cast<int16_t>(static_cast<int>(between(from[i] * factor, -most, most)));
    }
    deal(scratch, to);
  }

  size_t ranks;
  size_t pass;
  size_t length;
};

// Hands out lines, from memory that is kept from one tile to the next.
class Shelf {
 public:
  Shelf(Lines& memory, size_t count, size_t length) : memory_(memory), length_(length) {
    memory.reshape(count, (length + 1) / 2);
  }

  int16_t* next(int value = 0) {
    auto* const line = reinterpret_cast<int16_t*>(memory_[used_++].data());
    std::fill_n(line, length_, value);
    return line;
  }

 private:
  Lines& memory_;
  size_t length_;
  size_t used_ = 0;
};

// The models measure a line in spans. A span is a cell, unless the bound is so tight that the
// integers would overflow. These integers stand for a span, and for a unit of a region's pattern.
inline constexpr int kSpanBits = 8;
inline constexpr int kSpan = 1 << kSpanBits;
inline constexpr int kPatternUnit = 512;

// Where a value may lie other than in its origin's cell: one cell up or down, or farther.
enum Side { kUp, kDown, kFar, kSides };

// Odds are stored as the upper half of a float, which is nearly their logarithm.
inline constexpr int kOctave = 128;
inline constexpr int kEvenOdds = 127 * kOctave;

// Integers are in 256ths of a span, and floats in spans.
struct LineInHand {
  size_t region = 0;
  bool work = false;
  int count = 0;  // Of the region's lines that were coded before this one.
  float mean = 0;
  float scale = 0;  // Of the region's pattern.
  int cell_bits = 0;
  // These are the same in every element.
  Shorts cell_size{};
  Shorts reach{};  // From a cell's middle to its ends.
  Shorts ceiling{};
  Shorts top{};  // The lowest origin whose cell holds the ceiling.

  const int16_t* real;     // 0 in the padding and for an absent rank, and -1 elsewhere.
  int16_t* open;           // The same, and 0 for a listed value.
  int16_t* expected;       // From the lines before this one.
  const int16_t* shifted;  // With the shifts.
  int16_t* predicted;      // And with the neighbours.
  int16_t* jitter;  // How far the nearest neighbours were from their predictions, after pass 0.
  int16_t* origin;  // The middle of the cell that is most likely.
  int16_t* odds[kSides];  // Against the origin's cell.
  int16_t* cell;          // Counted from the origin.
  int16_t* middle;        // Of that cell.
  // For a lesson.
  int16_t* miss;  // The chance of another cell than the origin's, as a fraction.
  int16_t* pull;
  int16_t* root;
};

LAGGARD_PACKED_END
