#include "store/segment_room.h"

#include <gtest/gtest.h>

namespace laggard::store {
namespace {

TEST(SegmentRoom, IsWhatTheBudgetsLeave) {
  EXPECT_EQ(room_for_segments(3000, 0), 3000);
  EXPECT_EQ(room_for_segments(3000, 1000), 2000);
  EXPECT_EQ(room_for_segments(1000, 1000), 0);
}

TEST(SegmentRoom, IsLittleOnADiskThatIsJustTooSmallAndHalfOfOneThatIsFarTooSmall) {
  EXPECT_EQ(room_for_segments(990, 1000), 10);
  EXPECT_EQ(room_for_segments(100, 1000), 50);
}

TEST(SegmentRoom, OfOneRunIsItsBudgetUnlessThatIsTinyOrUnknown) {
  EXPECT_EQ(cap_on_segments(10'000'000'000), 10'000'000'000);
  EXPECT_EQ(cap_on_segments(10'000), 32'000'000);
  EXPECT_EQ(cap_on_segments(0), 1'000'000'000);
}

}  // namespace
}  // namespace laggard::store
