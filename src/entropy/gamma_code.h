// The adaptive Elias gamma code in which both the summary and the codec store numbers. It is
// written once for both directions: a `Coder` takes each value, which a reader ignores, and returns
// the one in the stream. One model belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace laggard {

inline int width_of(uint64_t value) { return static_cast<int>(std::bit_width(value)); }

// For numbers of at least `kLeastWidth` bits. Widths past `kWidths` share the last model.
template <typename Bit, int kWidths, int kLeastWidth>
struct GammaModel {
  static int place(int width) { return std::min(width - kLeastWidth, kWidths - 1); }

  std::array<Bit, kWidths> longer;
  std::array<Bit, kWidths> second_bit;
};

// Of the part above the lowest `shift` bits: its width in unary, then its second bit. All other
// bits are plain.
template <typename Coder, typename Bit, int kWidths, int kLeastWidth>
[[gnu::always_inline]] inline uint64_t code_number(Coder& coder,
                                                   GammaModel<Bit, kWidths, kLeastWidth>& model,
                                                   uint64_t value, int shift = 0) {
  shift = std::min(shift, 62);
  const int wanted = width_of(value >> shift);
  int width = kLeastWidth;
  while (width + shift < 64 - kLeastWidth &&
         coder.bit(model.longer[model.place(width)], width < wanted)) {
    ++width;
  }
  if (width < 2) return uint64_t(width) << shift | coder.bits(value, shift);
  const int plain = width + shift - 2;
  const bool second = coder.bit(model.second_bit[model.place(width)], value >> plain & 1);
  return (uint64_t{2} | second) << plain | coder.bits(value, plain);
}

}  // namespace laggard
