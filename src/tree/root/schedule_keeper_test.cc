#include "tree/root/schedule_keeper.h"

#include <gtest/gtest.h>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A run also counts as over while ranks that have ended have yet to be heard by a new leaf.
TEST(ScheduleKeeper, TriesAnOfferOnlyInPlaceOfAGapAndOnlyOnce) {
  const Schedule ticks{.kind = Schedule::Kind::kClock,
                       .begin = {},
                       .first_end = {0, kRunClockOriginNs},
                       .tick_level = kUsualTickLevel};
  wire::Progress progress = no_progress({0, 1});
  *progress.mutable_offer()->mutable_schedule() = to_wire(ticks);
  progress.mutable_offer()->set_whole_end(10);
  Situation at{.progress = progress, .ranks = 1, .run_is_over = true, .gives_up_on_rows = true};
  ScheduleKeeper keeper;
  EXPECT_FALSE(keeper.review(at, 1h).change);
  at.has_waited_out = true;
  EXPECT_EQ(keeper.review(at, 1h).change, ticks);
  EXPECT_EQ(keeper.review(at, 1h + kSettling).change, Schedule{});  // No rows came by it.
  EXPECT_FALSE(keeper.review(at, 1h + 2 * kSettling).change);
}

}  // namespace
}  // namespace laggard::tree
