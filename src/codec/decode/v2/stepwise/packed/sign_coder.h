// Sixteen range coders side by side, for symbols that are -1, 0 or 1 and each have their own odds.
// They share one stream of 16-bit words, in the order in which a reader needs them. One object
// belongs to one thread.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "codec/decode/v2/stepwise/packed/packs.h"

LAGGARD_PACKED_BEGIN

// For each of `count` positions, a multiple of kLanes. A chance is zero or at least 2^-14,
// and the two add up to at most 0.999.
struct SignChances {
  const float* up;
  const float* down;
  size_t count;
};

class SignWriter {
 public:
  SignWriter();

  // Writes the sign of each of `numbers`. None may have a chance of zero.
  void write(const SignChances& chances, const float* numbers);
  std::string finish() const;

 private:
  uint32_t low_[kLanes] = {};
  int32_t range_[kLanes];
  // Each has its lane, a carry into that lane's word before, and its 16 bits.
  std::vector<int32_t> words_;
  size_t written_ = 0;
};

// Throws Error if it reads past the end. Other damage gives wrong signs, never a fault.
class SignReader {
 public:
  // No read may be of more than `most_count` signs.
  SignReader(std::string_view bytes, size_t most_count);

  void read(const SignChances& chances, float* signs);
  void finish() const;

 private:
  std::vector<uint16_t> words_;  // With zeros after the last, so that a read is checked only once.
  size_t size_;
  size_t taken_ = 2 * kLanes;
  uint32_t code_[kLanes];  // Has one more bit than the range, at the low end.
  int32_t range_[kLanes];
};

LAGGARD_PACKED_END
