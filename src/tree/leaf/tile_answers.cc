// An answer depends on the task and the rows alone. Once a tile has all of a block's rows, they
// change only if a rank goes to an older ring, which changes the launch.
#include "tree/leaf/tile_answers.h"

#include <algorithm>

#include "format/record.h"

namespace laggard::tree {
namespace {

// More than the tasks of one block, all rungs included.
constexpr size_t kMostKept = 16;

}  // namespace

TileAnswers::Found TileAnswers::find(const wire::Task& task, const TileBuffer& tile) {
  const StepRange steps{task.block().first_step(), task.end_step() - task.block().first_step()};
  std::erase_if(kept_, [&](const Kept& kept) {
    const bool failed =
        *kept.answer && (*kept.answer)->outcome_case() == wire::Result::OUTCOME_NOT_SET;
    return failed || (kept.steps != steps && kept.steps.overlaps(steps));
  });
  const uint64_t digest = format::checksum(task.SerializeAsString()) + launch_of(tile.processes());
  const auto same = std::ranges::find(kept_, digest, &Kept::digest);
  if (same != kept_.end()) return {same->answer, false};

  const auto answer = std::make_shared<Answer>();
  const bool rows_may_come =
      std::ranges::any_of(tile.processes(), [&](const HeardProcess& process) {
        return process.owes_rows() && process.next_step < steps.end();
      });
  if (!rows_may_come && kept_.size() < kMostKept) kept_.push_back({steps, digest, answer});
  return {answer, true};
}

void TileAnswers::forget_steps_below(uint64_t step) {
  std::erase_if(kept_, [step](const Kept& kept) { return kept.steps.first < step; });
}

}  // namespace laggard::tree
