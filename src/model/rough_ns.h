// A time in half the room of a float, for figures that are held by the million. It is kept to
// 0.05%, and zero stays zero. A plain value.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace laggard {

class RoughNs {
 public:
  RoughNs() = default;
  // A negative time becomes zero.
  explicit RoughNs(float ns) {
    const auto bits = std::bit_cast<uint32_t>(std::clamp(ns + 1, 1.0F, 0x1p63F));
    code_ = static_cast<uint16_t>((bits - kOne + (1U << (kDroppedBits - 1))) >> kDroppedBits);
  }

  float ns() const { return std::bit_cast<float>(kOne + (uint32_t{code_} << kDroppedBits)) - 1; }

 private:
  static constexpr uint32_t kOne = std::bit_cast<uint32_t>(1.0F);
  static constexpr int kDroppedBits = 13;

  uint16_t code_ = 0;  // The time plus one, with six bits of exponent and ten of fraction.
};

}  // namespace laggard
