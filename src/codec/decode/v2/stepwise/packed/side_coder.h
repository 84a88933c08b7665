// Thirty-two range coders side by side, which say on which Side of its origin's cell each value
// lies, if on any. They share one stream of 16-bit words, in the order in which a reader needs
// them. Of each 32 places, the even ones have the first 16 coders. One object belongs to one
// thread.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "codec/decode/v2/stepwise/packed/line.h"

LAGGARD_PACKED_BEGIN

// Odds are zero, or between these powers of two. Then no side is cut down to nothing.
inline constexpr int kLeastLogit = -11;
inline constexpr int kMostLogit = 2;

// What a reader sets a cell to that is more than one away.
inline constexpr int kFarCell = 2;

// The odds of a half of the pack at place `i`, each added to those before it.
struct Bounds {
  Bounds(int16_t* const (&odds)[kSides], size_t i, int half)
      : far(Floats(raised(load(odds[kFar] + i), half))),
        up(far + Floats(raised(load(odds[kUp] + i), half))),
        down(up + Floats(raised(load(odds[kDown] + i), half))),
        share(1 / (1 + down)) {}

  Floats far, up, down;
  Floats share;  // The chance of the origin's cell.
};

// A range is cut in four: far, up, down, and the rest for the origin's cell.
struct Cuts {
  Cuts(const Bounds& bounds, Floats range)
      : far(to_ints(range * bounds.share * bounds.far)),
        up(to_ints(range * bounds.share * bounds.up)),
        down(to_ints(range * bounds.share * bounds.down)) {}

  Ints far, up, down;
};

class SideWriter {
 public:
  SideWriter();

  // For `count` places from `first`, both multiples of kLanes. No cell may have odds of zero.
  void write(const LineInHand& line, size_t first, size_t count);
  std::string finish(const Layout& layout) const;

 private:
  Words lows_[kLanes / kPack] = {};
  Ints ranges_[kLanes / kPack] = {};
  // Each has its lane, a carry into that lane's word before, and its 16 bits.
  std::vector<int32_t> words_;
  size_t written_ = 0;
};

// Throws Error if it reads past the end. Other damage gives wrong sides, never a fault.
class SideReader {
 public:
  SideReader(std::string_view bytes, const Layout& layout);

  // For one pass at most.
  void read(const LineInHand& line, size_t first, size_t count);
  void finish() const;

 private:
  std::vector<uint16_t> words_;  // With zeros after the last, so that a read is checked only once.
  size_t size_;
  size_t taken_;
  Words codes_[kLanes / kPack] = {};  // Has one more bit than the range, at the low end.
  Ints ranges_[kLanes / kPack] = {};
};

LAGGARD_PACKED_END
