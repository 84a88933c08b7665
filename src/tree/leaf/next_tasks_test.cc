#include "tree/leaf/next_tasks.h"

#include <gtest/gtest.h>

#include "tree/wire/row_packing.h"

namespace laggard::tree {
namespace {

constexpr uint64_t kSteps = 10;

class NextTasksTest : public testing::Test {
 protected:
  static wire::Task summary(uint64_t block, const std::string& region = "work") {
    wire::Task task;
    task.mutable_summarize();
    task.mutable_block()->set_first_step(block * kSteps);
    task.mutable_block()->add_regions()->set_name(region);
    task.set_end_step((block + 1) * kSteps);
    return task;
  }

  // Dropped rows are as good as any.
  void receive(uint64_t steps, bool may_drop = false) {
    wire::Rows rows;
    rows.set_may_drop(may_drop);
    rows.add_batches()->set_steps(steps);
    pack_rows([](uint32_t, StepRange, std::string&) {}, rows);
    wire::Credit credit;
    tile_.take(rows, {}, credit);
  }

  TileBuffer tile_{{0, 1}, Plan(1)};
  NextTasks next_;
};

TEST_F(NextTasksTest, GuessesOnceWhenTheRowsHaveCome) {
  next_.note(summary(0));
  next_.note(summary(1));
  receive(3 * kSteps - 1);
  EXPECT_TRUE(next_.take_guesses(tile_).empty());
  receive(3 * kSteps);
  const std::vector<wire::Task> guesses = next_.take_guesses(tile_);
  ASSERT_EQ(guesses.size(), 1);
  EXPECT_EQ(guesses[0].SerializeAsString(), summary(2).SerializeAsString());
  EXPECT_TRUE(next_.take_guesses(tile_).empty());
}

TEST_F(NextTasksTest, DoesNotGuessAfterAChange) {
  receive(3 * kSteps);
  next_.note(summary(0));
  next_.note(summary(1, "other"));
  EXPECT_TRUE(next_.take_guesses(tile_).empty());
}

TEST_F(NextTasksTest, GuessesOnlyTheBlockThatIsNextForProcessesThatNeverWait) {
  receive(3 * kSteps, /*may_drop=*/true);
  next_.note(summary(0));
  next_.note(summary(1));
  EXPECT_TRUE(next_.take_guesses(tile_).empty());
  tile_.release(2 * kSteps);
  EXPECT_EQ(next_.take_guesses(tile_).size(), 1);
}

}  // namespace
}  // namespace laggard::tree
