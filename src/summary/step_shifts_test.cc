#include "summary/step_shifts.h"

#include <gmock/gmock.h>

#include "model/error.h"
#include "support/summaries.h"

namespace laggard {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kRanks = 80;

// In a window of two steps, the first strip of ranks writes in one and the others in the other.
class StepShiftsTest : public ::testing::Test {
 protected:
  StepShiftsTest() {
    shape_.tiling.ranks = kRanks;
    shape_.regions = {{"solve"}, {"write"}};
    shape_.windows = {{0, 1}, {1, 2}};
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      for (size_t step = 0; step < 3; ++step) steps_.line(step, 0)[rank] = 1000;
      steps_.line(rank < StepShifts::kStripRanks ? 1 : 2, 1)[rank] = 600;
    }
    summary_ = testing::summarize(shape_, steps_);
  }

  BlockShape shape_;
  Grid steps_{3, 2, {0, kRanks}};
  Summary summary_;
};

TEST_F(StepShiftsTest, KeepOnlyWhatTheSumsMiss) {
  const std::string section = StepShifts(shape_, summary_, steps_).stored() + "values";
  EXPECT_EQ(StepShifts::past(section), "values");
  const StepShifts shifts(shape_, summary_, kRanks, section);
  EXPECT_THAT(shifts.line(1, 0), IsEmpty());
  EXPECT_THAT(shifts.line(0, 1), IsEmpty());
  // By the sums of the unlisted, 22 in 60 of the window's 600 ns belong to its first step.
  EXPECT_EQ(shifts.unit_ns(1, 1), 20);
  EXPECT_THAT(shifts.line(1, 1), ElementsAre(19, -11, -11));
  EXPECT_THAT(shifts.line(2, 1), ElementsAre(-19, 11, 11));
}

TEST_F(StepShiftsTest, RefuseBytesThatAreCutShort) {
  const std::string stored = StepShifts(shape_, summary_, steps_).stored();
  for (size_t size = 0; size < stored.size(); ++size) {
    EXPECT_THROW(StepShifts(shape_, summary_, kRanks, stored.substr(0, size)), Error);
  }
}

}  // namespace
}  // namespace laggard
