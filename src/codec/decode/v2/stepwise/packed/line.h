// The line in hand, as the stages of the stepwise mode pass it on. For one thread.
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
  // Leaves the padding as it is.
  void deal(const float* __restrict in_order, float* __restrict to) const {
    const size_t whole = ranks / 4;
    const size_t m = pass;
#pragma omp simd
    for (size_t j = 0; j < whole; ++j) {
      to[j] = in_order[4 * j];
      to[2 * m + j] = in_order[4 * j + 1];
      to[m + j] = in_order[4 * j + 2];
      to[3 * m + j] = in_order[4 * j + 3];
    }
    for (size_t rank = 4 * whole; rank < ranks; ++rank) to[place_of(rank)] = in_order[rank];
  }
  void gather(const float* __restrict from, float* __restrict in_order) const {
    const size_t m = pass;
#pragma omp simd
    for (size_t j = 0; j < m; ++j) {
      in_order[4 * j] = from[j];
      in_order[4 * j + 1] = from[2 * m + j];
      in_order[4 * j + 2] = from[m + j];
      in_order[4 * j + 3] = from[3 * m + j];
    }
  }

  size_t ranks;
  size_t pass;
  size_t length;
};

// Lines of zeros, in memory that is kept from one tile to the next.
class Shelf {
 public:
  Shelf(Lines& memory, size_t count, size_t length) : memory_(memory) {
    memory.reshape(count, length);
  }

  float* next(float value = 0) {
    const Line line = memory_[used_++];
    std::ranges::fill(line, value);
    return line.data();
  }

 private:
  Lines& memory_;
  size_t used_ = 0;
};

// Numbers are in cells, unless their names say otherwise.
struct LineInHand {
  // How far the origin could move up, where `side` is positive, or else down.
  Floats room(Floats side, Floats origin) const {
    return (side > 0 ? cells.top_ns - origin : origin - cells.reach_ns) * per_ns;
  }

  size_t region = 0;
  bool work = false;
  int count = 0;  // Of the region's lines that were coded before this one.
  Cells cells = Cells({});
  float per_ns = 0;
  float mean = 0;
  float ceiling = 0;
  float scale = 0;  // Of the region's pattern.

  const float* real;  // 0 in the padding and for an absent rank, and 1 elsewhere.
  float* open;        // The same, and 0 for a listed value.
  float* expected;    // From the lines before this one.
  float* shifts;      // One for each kLanes places of a pass.
  float* predicted;   // With the shift and the neighbours.
  float* unrest;      // How far the nearest neighbours were from their predictions.
  float* origin_ns;   // The middle of the cell that is most likely.
  float* up;          // The chances of a higher and a lower cell.
  float* down;
  float* cell;  // Counted from the origin.
  float* pull;  // Scratch memory for a lesson.
  float* curvature;
};

LAGGARD_PACKED_END
