#include "format/budget.h"

#include <gtest/gtest.h>

#include <utility>

#include "format/record.h"

namespace laggard::format {
namespace {

Header header_of_plan(uint64_t steps, uint64_t seconds = 0) {
  Header header;
  header.set_budget_bytes(1'000'000'000);
  header.set_expected_steps(steps);
  header.set_expected_seconds(seconds);
  header.set_region_error_ppm(100'000);
  return header;
}

TEST(Budget, SpendsNineTenthsOverThePlanAndHalfTheRestOnEachDoubling) {
  const Header header = header_of_plan(1000);
  EXPECT_NEAR(paced_bytes(header, 500, 0), 450e6, 1);
  EXPECT_NEAR(paced_bytes(header, 1000, 0), 900e6, 1);
  EXPECT_NEAR(paced_bytes(header, 2000, 0), 950e6, 1);
  EXPECT_NEAR(paced_bytes(header, 4000, 0), 975e6, 1);
  EXPECT_LE(paced_bytes(header, uint64_t{1} << 60, 0), header.budget_bytes());
}

TEST(Budget, SpreadsLoansOverTheRestOfThePlanAndLendsAQuarterAtMost) {
  const Header header = header_of_plan(1000);
  Ledger ledger;
  ledger.set_placement_saved(true);
  for (uint64_t step = 1; step < 500; ++step) {
    ledger.set_next_step(step);
    const BlockRoom room = room_for(header, ledger, false);
    ASSERT_GE(room.paced_bytes, 0.74 * 900'000) << step;
    const uint64_t bytes = room_with_loan(header, ledger, room, 1);
    EXPECT_TRUE(step > 1 || bytes > 60'000'000);
    note_loan(header, bytes - room.paced_bytes, ledger);
    ledger.set_bytes_before(ledger.bytes_before() + bytes);
  }
  ledger.set_next_step(1000);
  EXPECT_NEAR(paced_bytes(header, ledger), 900e6, 1);
}

TEST(Budget, ATimedPlanGivesAShortRunRoomEvenIfTheClockJumpsBack) {
  const Header header = header_of_plan(0, 43'200);
  EXPECT_NEAR(paced_bytes(header, 5000, -3'600'000), 45e6, 1);
  EXPECT_NEAR(paced_bytes(header, 5000, 43'200'000), 900e6, 1);
}

TEST(Budget, WithoutAPlanItIsGenerousEarlyAndNeverBehindTwelvePlannedHours) {
  const Header header = header_of_plan(0);
  EXPECT_GT(paced_bytes(header, 120'000, 120'000), 300e6);
  uint64_t before = 0, earned_before = UINT64_MAX;
  for (int64_t hour = 1; hour <= 100; ++hour) {
    const uint64_t paced = paced_bytes(header, 0, hour * 3'600'000);
    EXPECT_GE(paced + 1, std::min<int64_t>(hour, 12) * 75'000'000);
    EXPECT_LT(paced - before, earned_before);
    EXPECT_GT(paced, before);
    earned_before = paced - std::exchange(before, paced);
  }
  EXPECT_LT(before, header.budget_bytes());
}

TEST(Budget, NoBlockReachesIntoTheReserve) {
  const Header header = header_of_plan(1000);
  Ledger ledger;
  ledger.set_next_step(1'000'000'000'000);
  ledger.set_bytes_before(header.budget_bytes() - kReservedBytes - 10);
  const BlockRoom room = room_for(header, ledger, true);
  EXPECT_EQ(room.paced_bytes, 10);
  EXPECT_EQ(room.last_resort_bytes, 10);
}

TEST(Budget, TheReserveHoldsTheLastTwoRecordsOfAVeryLongRunInTicks) {
  Ledger ledger;
  ledger.set_next_step(200'000'000);
  ledger.set_saved_through(200'000'000);
  ledger.set_program_steps(200'000'000);
  ledger.set_bytes_before(uint64_t{1} << 40);
  ledger.set_placement_saved(true);
  ledger.set_start_unix_ms(1'800'000'000'000);
  ledger.set_launch(1);
  ledger.set_profiles(1);
  ledger.set_elapsed_us(uint64_t{1} << 46);
  ledger.set_tracer_us(uint64_t{1} << 40);
  ledger.set_noise_scale(1);
  ledger.set_cut(std::string(43, 'x'));
  ledger.mutable_roll()->mutable_finished()->set_bits(std::string(4096, 'x'));
  Manifest spent, end;
  *spent.mutable_ledger() = ledger_when_spent(ledger);
  spent.mutable_exhausted();
  *end.mutable_ledger() = ledger_at_the_end(ledger);
  end.mutable_end()->set_how(End::CLOSED);
  EXPECT_LE(2 * sizeof(RecordHeader) + spent.ByteSizeLong() + end.ByteSizeLong(),
            reserved_bytes(ledger));
}

TEST(Budget, ABlockBorrowsFromLaterOnlyToAvoidAGap) {
  Ledger ledger;
  ledger.set_placement_saved(true);
  ledger.set_next_step(300);
  ledger.set_bytes_before(300'000'000);
  for (const uint64_t expected_steps : {0, 1000}) {
    const BlockRoom room = room_for(header_of_plan(expected_steps), ledger, false);
    EXPECT_EQ(room.paced_bytes, 0);
    EXPECT_NEAR(room.last_resort_bytes, 335e6, 1);
  }
}

TEST(Pace, LeavesRoomForALastBlockInATinyBudget) {
  Header header;
  header.set_budget_bytes(5000);
  header.set_expected_steps(100);
  Ledger ledger;
  ledger.set_next_step(100);
  ledger.set_bytes_before(2700);
  EXPECT_LE(room_for(header, ledger, false).paced_bytes, 1024);
  EXPECT_GT(room_for(header, ledger, true).paced_bytes, 1024);
}

TEST(Pace, LeavesTheLastBlockWhatTheCoarsestHaveTakenWithinThePlansShare) {
  Header header;
  header.set_budget_bytes(30'000);
  header.set_expected_steps(100);
  Ledger ledger;
  ledger.set_placement_saved(true);
  ledger.set_next_step(99);
  ledger.set_coarsest_bytes(4000);
  ledger.set_bytes_before(27'000 - kReservedBytes - 4100);
  EXPECT_EQ(room_for(header, ledger, false).paced_bytes, 100);
  EXPECT_EQ(room_for(header, ledger, false).early_bytes, 100);
  ledger.set_next_step(100);
  EXPECT_EQ(room_for(header, ledger, true).paced_bytes, 4100);
}

TEST(Pace, CountsTheProgramsStepsInTicks) {
  Header header;
  header.set_budget_bytes(1'000'000);
  header.set_expected_steps(100'000);
  Ledger ledger;
  ledger.set_next_step(200);
  ledger.set_program_steps(50'000);
  EXPECT_EQ(room_for(header, ledger, false).paced_bytes, 450'000);
  ledger.set_program_steps(100);
  EXPECT_EQ(paced_bytes(header, ledger), 900);
  ledger.set_program_steps(0);
  EXPECT_NEAR(paced_bytes(header, ledger), 270'000, 1);
}

}  // namespace
}  // namespace laggard::format
