// Nanoseconds in half the room of floats, for means that are themselves good to a percent or so.
// Each is kept to 0.05%. Immutable values.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace laggard::view {

class RoughTimes {
 public:
  RoughTimes() = default;
  explicit RoughTimes(std::span<const float> ns) : codes_(ns.size()) {
    std::ranges::transform(ns, codes_.begin(), [](float each) {
      const auto bits = std::bit_cast<uint32_t>(std::clamp(each + 1, 1.0F, 0x1p63F));
      return static_cast<uint16_t>((bits - kOne + (1U << (kDroppedBits - 1))) >> kDroppedBits);
    });
  }

  std::vector<float> ns() const {
    std::vector<float> ns(codes_.size());
    std::ranges::transform(codes_, ns.begin(), [](uint32_t code) {
      return std::bit_cast<float>(kOne + (code << kDroppedBits)) - 1;
    });
    return ns;
  }
  size_t bytes() const { return codes_.size() * sizeof(uint16_t); }

 private:
  // A code is a float of at least one, with six bits of its exponent and ten of its fraction.
  static constexpr uint32_t kOne = std::bit_cast<uint32_t>(1.0F);
  static constexpr int kDroppedBits = 13;

  std::vector<uint16_t> codes_;
};

}  // namespace laggard::view
