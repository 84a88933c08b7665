// An answer depends on the task, the roll and the rows alone. Once a tile has all of a block's
// rows, they change only if a rank goes to an older ring, which changes the launch.
#include "tree/leaf/tile_answers.h"

#include <algorithm>

#include "format/record.h"

namespace laggard::tree {
namespace {

// More than the tasks of one block, all rungs included.
constexpr size_t kMostKept = 16;

}  // namespace

std::shared_ptr<Answer> TileAnswers::take(const wire::Task& task, const TileBuffer& tile,
                                          const Start& start) {
  const StepRange steps = steps_of(task);
  if (steps.count == 0) {  // Its answer changes as ranks end.
    auto answer = std::make_shared<Answer>();
    start(task, answer);
    return answer;
  }
  Guess& guess = guesses_[task.has_census() ? 0 : 1];
  const bool is_first_of_kind = steps_of(guess.task).first != steps.end();
  if ((task.has_census() || task.has_summarize()) && is_first_of_kind) {
    guess = {task,
             !guess.task.has_block() || guess.task.SerializeAsString() == task.SerializeAsString()};
    if (task.has_census()) guess.task.mutable_census()->clear_with_placement();
    guess.task.mutable_block()->set_first_step(steps.end());
    guess.task.mutable_block()->clear_gaps();
    guess.task.set_end_step(steps.end() + steps.count);
  }
  return find(task, tile, start);
}

void TileAnswers::work_ahead(const TileBuffer& tile, const Start& start) {
  for (Guess& guess : guesses_) {
    const StepRange steps = steps_of(guess.task);
    // A real run is a block ahead only after an outage, when a wrong guess would delay its
    // recovery.
    if (!guess.is_due || (tile.lives().may_drop() && steps.first != tile.released())) continue;
    guess.is_due = std::ranges::any_of(tile.lives().processes(), [&](const HeardProcess& process) {
      return process.next_step < steps.end();
    });
    if (!guess.is_due) find(guess.task, tile, start);
  }
}

std::shared_ptr<Answer> TileAnswers::find(const wire::Task& task, const TileBuffer& tile,
                                          const Start& start) {
  const StepRange steps = steps_of(task);
  std::erase_if(kept_, [&](const Kept& kept) {
    const bool failed =
        *kept.answer && (*kept.answer)->outcome_case() == wire::Result::OUTCOME_NOT_SET;
    return failed || (kept.steps != steps && kept.steps.overlaps(steps));
  });
  const uint64_t digest = format::checksum(task.SerializeAsString()) +
                          launch_of(tile.lives().processes()) + tile.lives().roll_digest();
  const auto same = std::ranges::find(kept_, digest, &Kept::digest);
  if (same != kept_.end()) return same->answer;

  auto answer = std::make_shared<Answer>();
  const bool rows_may_come =
      std::ranges::any_of(tile.lives().processes(), [&](const HeardProcess& process) {
        return process.owes_rows() && process.next_step < steps.end();
      });
  if (!rows_may_come && kept_.size() < kMostKept) kept_.push_back({steps, digest, answer});
  start(task, answer);
  return answer;
}

void TileAnswers::forget_steps_below(uint64_t step) {
  std::erase_if(kept_, [step](const Kept& kept) { return kept.steps.first < step; });
}

}  // namespace laggard::tree
