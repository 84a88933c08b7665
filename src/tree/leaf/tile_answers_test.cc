#include "tree/leaf/tile_answers.h"

#include <gtest/gtest.h>

#include "tree/wire/row_packing.h"

namespace laggard::tree {
namespace {

constexpr uint64_t kSteps = 10;

class TileAnswersTest : public testing::Test {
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

  // Returns whether work on it had to start.
  bool give(const wire::Task& task) {
    bool started = false;
    answers_.take(task, tile_, [&](const wire::Task&, const auto&) { started = true; });
    return started;
  }

  std::vector<wire::Task> take_guesses() {
    std::vector<wire::Task> guesses;
    answers_.work_ahead(tile_,
                        [&](const wire::Task& task, const auto&) { guesses.push_back(task); });
    return guesses;
  }

  TileBuffer tile_{{0, 1}, Plan(1)};
  TileAnswers answers_;
};

TEST_F(TileAnswersTest, GuessesOnceWhenTheRowsHaveCome) {
  give(summary(0));
  give(summary(1));
  receive(3 * kSteps - 1);
  EXPECT_TRUE(take_guesses().empty());
  receive(3 * kSteps);
  const std::vector<wire::Task> guesses = take_guesses();
  ASSERT_EQ(guesses.size(), 1);
  EXPECT_EQ(guesses[0].SerializeAsString(), summary(2).SerializeAsString());
  EXPECT_TRUE(take_guesses().empty());
  EXPECT_FALSE(give(summary(2)));
  EXPECT_TRUE(give(summary(2, "other")));
}

TEST_F(TileAnswersTest, GuessesTheSecondCensusWithoutThePlacement) {
  wire::Task first = summary(0), second = summary(1);
  first.mutable_census()->set_with_placement(true);
  second.mutable_census();
  receive(2 * kSteps);
  EXPECT_TRUE(give(first));
  EXPECT_EQ(take_guesses().size(), 1);
  EXPECT_FALSE(give(second));
}

TEST_F(TileAnswersTest, GuessesNoGapOfTheBlockBefore) {
  wire::Task first = summary(0);
  first.mutable_block()->add_gaps()->set_steps(1);
  receive(2 * kSteps);
  give(first);
  EXPECT_EQ(take_guesses().size(), 1);
  EXPECT_FALSE(give(summary(1)));
}

TEST_F(TileAnswersTest, DoesNotGuessAfterAChange) {
  receive(3 * kSteps);
  give(summary(0));
  give(summary(1, "other"));
  EXPECT_TRUE(take_guesses().empty());
}

TEST_F(TileAnswersTest, GuessesOnlyTheBlockThatIsNextForProcessesThatNeverWait) {
  receive(3 * kSteps, /*may_drop=*/true);
  give(summary(0));
  give(summary(1));
  EXPECT_TRUE(take_guesses().empty());
  tile_.release(2 * kSteps);
  EXPECT_EQ(take_guesses().size(), 1);
}

}  // namespace
}  // namespace laggard::tree
