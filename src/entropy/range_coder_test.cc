#include "entropy/range_coder.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace laggard {
namespace {

constexpr std::array kChances = {0.0, 0.001, 0.3, 0.5, 0.99, 1.0};

TEST(RangeCoder, ReadsBackModelledAndPlainBits) {
  constexpr int kItems = 200'000;
  const auto walk = [](auto&& modelled, auto&& plain) {
    std::mt19937_64 random(1);
    std::array<BitModel, kChances.size()> models;
    for (int i = 0; i < kItems; ++i) {
      const size_t kind = random() % kChances.size();
      modelled(models[kind], std::bernoulli_distribution(kChances[kind])(random));
      const int count = i % 7 == 0 ? 1 + static_cast<int>(random() % 64) : 0;
      if (count > 0) plain((i % 2 ? random() : UINT64_MAX) >> (64 - count), count);
    }
  };
  RangeEncoder out;
  walk([&](BitModel& model, bool bit) { out.encode(model, bit); },
       [&](uint64_t value, int count) { out.encode_bits(value, count); });
  const std::string bytes = std::move(out).finish();

  RangeDecoder in(bytes);
  int wrong = 0;
  walk([&](BitModel& model, bool bit) { wrong += in.decode(model) != bit; },
       [&](uint64_t value, int count) { wrong += in.decode_bits(count) != value; });
  EXPECT_EQ(wrong, 0);
  EXPECT_TRUE(in.finished());
}

TEST(RangeCoder, CertainBitsCostAlmostNothing) {
  for (const bool bit : {false, true}) {
    RangeEncoder out;
    BitModel model;
    for (int i = 0; i < 100'000; ++i) out.encode(model, bit);
    EXPECT_LT(std::move(out).finish().size(), 40U);
  }
}

TEST(RangeCoder, RefusesToReadPastTheEnd) {
  EXPECT_THROW(RangeDecoder("abc"), Error);
  RangeDecoder in("abcde");
  EXPECT_THROW(in.decode_bits(64), Error);
}

}  // namespace
}  // namespace laggard
