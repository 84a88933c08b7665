#include <gtest/gtest.h>

#include "support/trace_builder.h"

namespace laggard::query {
namespace {

// The run has one group at its first finish, and its two components later merge for a checkpoint.
TEST(Groupings, AFinishedRankKeepsItsGroupThroughALaterMerge) {
  const std::vector<Group> one = {{"all", {{0, 10}}}};
  const std::vector<Group> two = {{"ocean", {{0, 7}}}, {"ice", {{7, 3}}}};
  // A block's groups say nothing of the ranks that are absent, whatever they hold for them.
  const std::vector<Group> two_again = {{"ocean", {{0, 7}, {9, 1}}}, {"ice", {{7, 2}}}};
  const auto add = [](TraceBuilder& builder, const std::vector<Group>& groups, size_t blocks) {
    builder.set_groups(groups).add_steps({{"solve"}}, Grid(blocks * kBlockSteps, 1, {0, 10}));
  };
  TraceBuilder builder({.ranks = 10});
  add(builder, one, 1);
  add(builder.depart({{{0, 1}}, kBlockSteps}), one, 1);
  add(builder, two, 1);
  add(builder.depart({{{9, 1}}, 3 * kBlockSteps}), two_again, 1);
  add(builder, one, 2);
  add(builder, two_again, 8);
  const Trace trace = builder.end().open();
  ASSERT_EQ(trace.groups().size(), 2U);
  EXPECT_EQ(trace.group_of(9), trace.group_of(7));
}

}  // namespace
}  // namespace laggard::query
