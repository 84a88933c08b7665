#include "recorder/library/clock_forecast.h"

#include <gtest/gtest.h>

namespace laggard {
namespace {

constexpr int64_t kMs = 1'000'000;
constexpr int64_t kTicksANs = 3;

Clock::Reading at_ms(int64_t ms) { return {ms * kMs * kTicksANs, ms * kMs}; }

class ClockForecastTest : public testing::Test {
 protected:
  std::optional<int64_t> ns_at(int64_t ms, Clock::Reading begin = at_ms(1000)) const {
    const auto reading = forecast_.at(at_ms(ms).ticks, begin, TickRate(1, kTicksANs));
    return reading ? std::optional(reading->ns) : std::nullopt;
  }

  ClockForecast forecast_{at_ms(500)};
};

TEST_F(ClockForecastTest, ItNeedsTwoReadingsThatLieWellApart) {
  forecast_.note(at_ms(501));
  EXPECT_EQ(ns_at(1100), std::nullopt);
  forecast_.note(at_ms(1000));
  EXPECT_NEAR(ns_at(1100).value_or(0), 1100 * kMs, 1);
  EXPECT_FALSE(forecast_.wants_reading(1050 * kMs));
  EXPECT_TRUE(forecast_.wants_reading(1100 * kMs));
}

TEST_F(ClockForecastTest, ItReachesTwoSecondsAheadAndNeverBack) {
  forecast_.note(at_ms(1000));
  EXPECT_NEAR(ns_at(2900).value_or(0), 2900 * kMs, 1);
  EXPECT_EQ(ns_at(3100), std::nullopt);
  EXPECT_EQ(ns_at(999), std::nullopt);
}

TEST_F(ClockForecastTest, ThereIsNoneWhileTheClockIsSlewed) {
  const Clock::Reading slewed{at_ms(1000).ticks, 1000 * kMs + 50'000};  // By 100 in a million.
  forecast_.note(slewed);
  EXPECT_EQ(ns_at(1100, slewed), std::nullopt);
}

TEST_F(ClockForecastTest, ThereIsNoneIfThePiecesBeginningDisagrees) {
  forecast_.note(at_ms(1000));
  for (const int64_t ns : {1000 * kMs + 10'000, int64_t{0}, INT64_MIN, INT64_MAX})
    EXPECT_EQ(ns_at(1100, {at_ms(1000).ticks, ns}), std::nullopt);
}

}  // namespace
}  // namespace laggard
