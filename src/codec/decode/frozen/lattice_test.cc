#include "codec/decode/frozen/lattice.h"

#include <gtest/gtest.h>

namespace laggard::codec {
namespace {

TEST(Lattice, BringsEveryValueWithinItsAllowanceFromEveryOrigin) {
  for (const int64_t tolerance : {0, 1, 2, 7, 33, 64}) {
    for (int guard = 0; guard <= kMaxGuard; ++guard) {
      const Lattice lattice({.tolerance_ns = tolerance, .ceiling_ns = 500}, {.guard = guard});
      for (int64_t origin = 0; origin <= 500; origin += 1 + origin / 40) {
        for (int64_t value = 0; value <= 500; ++value) {
          const int64_t allowed = std::clamp(value / 4, tolerance >> guard, tolerance);
          const int64_t strides = lattice.strides_to(origin, value);
          ASSERT_LE(std::abs(lattice.stride(origin, strides) - value), allowed);
          ASSERT_EQ(strides == 0, std::abs(origin - value) <= allowed);
        }
      }
    }
  }
}

TEST(Lattice, BringsEveryMultipleOfATickWithinTheTolerance) {
  for (const int64_t tolerance : {0, 1, 3, 5, 7, 10, 14, 90}) {
    for (const int64_t tick : {2, 7, 10}) {
      const Lattice lattice({.tolerance_ns = tolerance, .ceiling_ns = 70}, {.tick_ns = tick});
      for (int predicted = -5; predicted < 80; ++predicted) {
        const int64_t origin = lattice.origin(predicted);
        ASSERT_EQ(lattice.rough_origin(predicted), origin);
        for (int64_t value = 0; value <= 70; value += tick) {
          ASSERT_LE(std::abs(lattice.stride(origin, lattice.strides_to(origin, value)) - value),
                    tolerance);
        }
      }
    }
  }
}

TEST(Lattice, StaysInRangeWhateverItIsGiven) {
  constexpr int64_t kHuge = int64_t{1} << 53;
  const Lattice lattice({.tolerance_ns = kHuge / 10, .ceiling_ns = kHuge}, {.guard = kMaxGuard});
  EXPECT_EQ(lattice.stride(0, kHuge), kHuge);
  EXPECT_EQ(lattice.stride(kHuge, -kHuge), 0);
  EXPECT_EQ(lattice.origin(std::numeric_limits<float>::quiet_NaN()), 0);
  EXPECT_EQ(lattice.origin(std::numeric_limits<float>::infinity()), kHuge);
}

}  // namespace
}  // namespace laggard::codec
