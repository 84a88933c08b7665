// The coarser unit of measured times. Nothing here depends on how long a step really takes, beyond
// the least that it spins for.
#include "recorder/library/clock.h"
#include "recorder/library/remainders.h"
#include "support/rings.h"

namespace laggard {
namespace {

TEST(Unit, IsWithinAHundredThousandthOfAStepAndA256thOfTheTime) {
  EXPECT_EQ(unit_of_step(0), 1);
  EXPECT_EQ(unit_of_step(99'999'999), 500);
  EXPECT_EQ(unit_of_step(100'000'000), 1000);
  EXPECT_EQ(unit_of_step(3'600'000'000'000), 10'000);
  EXPECT_EQ(unit_of_value(2'000, 10'000), 1);
  EXPECT_EQ(unit_of_value(30'000, 10'000), 100);
  EXPECT_EQ(unit_of_value(30'000'000, 1000), 1000);
}

TEST(Unit, LosesLessThanOneOverAnySteps) {
  Account account{};
  int64_t behind_ns = 0;
  for (int64_t step = 0; step < 10'000; ++step) {
    const int64_t ns = step % 7 == 0 ? 1 + step : 5'000'000 + step * step;
    const int64_t rounded_ns = Remainders::round(account, ns, 10'000);
    ASSERT_EQ(rounded_ns, ns + Remainders::of(account).change_ns());
    ASSERT_EQ(rounded_ns % unit_of_value(ns, 10'000), 0);
    ASSERT_LE(std::abs(rounded_ns - ns), std::max<int64_t>(ns / 256, 1));
    ASSERT_FALSE(account.is_count());
    behind_ns += ns - rounded_ns;
    ASSERT_TRUE(behind_ns >= 0 && behind_ns < 10'000);
  }
}

class UnitTest : public RingFolderTest {};

TEST_F(UnitTest, RoundsWhatIsMeasuredAndNothingThatIsGiven) {
  open_handle(2);
  for (int step = 0; step < 8; ++step) {
    laggard_recorder_begin(handle_, 0);
    spin_for(11'000'000);
    laggard_recorder_end(handle_, 0);
    laggard_recorder_add(handle_, 1, 7'654'321);
    laggard_recorder_step(handle_);
  }
  const std::vector<TestRow> rows = read_rows(*only_ring());
  ASSERT_EQ(rows.size(), 8);
  // The first step may hold the program's set-up, and the second gives the usual length.
  for (const TestRow& row : std::span(rows).subspan(2)) {
    EXPECT_GE(row.ns.at(0), 10'000'000);
    EXPECT_EQ(row.ns.at(0) % 100, 0);
    EXPECT_EQ(row.ns.at(1), 7'654'321);
  }
}

}  // namespace
}  // namespace laggard
