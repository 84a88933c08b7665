#include "tree/root/hang_watch.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A run in ticks of a second.
class HangWatchTest : public testing::Test {
 protected:
  bool saves_ticks_at(net::Time now, bool is_busy) {
    at_.progress.set_recorded(now / 1s);
    at_.progress.set_complete(now / 1s);
    at_.progress.mutable_pace()->set_busy(is_busy);
    watch_.watch_calls(at_, now);
    const bool saves = watch_.wants_ticks(at_);
    if (saves) at_.settled = at_.whole_end();
    return saves;
  }

  Standing at_;
  HangWatch watch_{0s};
};

TEST_F(HangWatchTest, SavesTheTicksBeforeAHangOnce) {
  EXPECT_FALSE(saves_ticks_at(10s, /*is_busy=*/true));
  EXPECT_TRUE(saves_ticks_at(20s, false));
  EXPECT_FALSE(saves_ticks_at(30s, false));
}

TEST_F(HangWatchTest, LongRegionsAreNoHangsWhileTheLastOneIsOwedFor) {
  EXPECT_TRUE(saves_ticks_at(100s, /*is_busy=*/false));
  at_.is_in_debt = true;
  EXPECT_FALSE(saves_ticks_at(102s, true));
  EXPECT_FALSE(saves_ticks_at(108s, false));
  EXPECT_TRUE(saves_ticks_at(118s, false));
}

TEST_F(HangWatchTest, IsExpectedToSaveAHangLateAfterLongStepsInATightBudget) {
  at_.progress.set_silent(0);
  at_.progress.set_may_drop(true);
  at_.is_in_debt = true;
  watch_.note_step(at_, at_.progress, 0s);
  watch_.note_step(at_, at_.progress, 9s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(watch_.wants_steps(at_, 9s, 9s + kHang)), "kHang");
  EXPECT_TRUE(watch_.wants_steps(at_, 9s, 9s + 2 * 9s));
}

}  // namespace
}  // namespace laggard::tree
