// Counter-based random numbers: any draw can be computed alone, and loops over draws vectorise.
// Only integer and correctly rounded float operations are used, so every machine gets the same
// bits. Pure functions.
#pragma once

#include <bit>
#include <cstdint>

namespace laggard::simulate {

// Within 0.1% for |x| < 2, and 1% for |x| < 4.
inline float portable_exp(float x) {
  const float y = x * 0.0625F;
  float power = 1 + y * (1 + y * (0.5F + y * (1.0F / 6)));
  for (int squaring = 0; squaring < 4; ++squaring) power *= power;
  return power;
}

// Within 0.001 for any positive normal number.
inline float portable_log(float x) {
  const auto bits = std::bit_cast<int32_t>(x);
  const auto exponent = static_cast<float>((bits >> 23) - 127);
  const float f = std::bit_cast<float>((bits & 0x007fffff) | 0x3f800000) - 1;
  return 0.6931472F * exponent + f * (0.9863097F + f * (-0.4028F + f * 0.1096375F));
}

// One of many independent sequences, each of 2^32 draws.
class Draws {
 public:
  explicit Draws(uint64_t seed) : key_(scramble(seed)) {}

  template <typename Label>
  Draws branch(Label label) const {
    return Draws(key_ ^ scramble(static_cast<uint64_t>(label)));
  }

  uint32_t bits(uint32_t index) const {
    uint32_t x = (index + static_cast<uint32_t>(key_)) * 0x9e3779b1U;
    x = (x ^ (x >> 16) ^ static_cast<uint32_t>(key_ >> 32)) * 0x21f0aaadU;
    x = (x ^ (x >> 15)) * 0x735a2d97U;
    return x ^ (x >> 15);
  }

  uint32_t below(uint32_t index, uint32_t count) const {
    return static_cast<uint32_t>(uint64_t{bits(index)} * count >> 32);
  }

  bool chance(uint32_t index, float probability) const { return uniform(index) < probability; }

  // Strictly between 0 and 1.
  float uniform(uint32_t index) const {
    return static_cast<float>(static_cast<int32_t>(bits(index) >> 8 | 1)) * 0x1p-24F;
  }

  // The normal quantile of x in (-1, 1) is close to x times a polynomial in log(1 - x^2).
  float normal(uint32_t index) const {
    const float x = static_cast<float>(static_cast<int32_t>(bits(index)) >> 7 | 1) * 0x1p-24F;
    const float w = -portable_log((1 - x) * (1 + x));
    const float low = 1.248213F + w * 0.3451069F;
    const float high = 0.005426425F + w * (-0.001668775F + w * 6.542883e-05F);
    return x * (low + w * w * high);
  }

  // Cheaper, with the same mean and variance but no tails.
  float triangular(uint32_t index) const {
    const uint32_t two = bits(index);
    return static_cast<float>(static_cast<int32_t>((two >> 16) - (two & 0xffff))) * 3.7376e-5F;
  }

  float log_normal(uint32_t index, float sigma) const {
    return portable_exp(sigma * normal(index));
  }

 private:
  // The output function of SplitMix64.
  static uint64_t scramble(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
  }

  uint64_t key_;
};

}  // namespace laggard::simulate
