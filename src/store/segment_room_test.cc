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

}  // namespace
}  // namespace laggard::store
