#include "tree/leaf/next_tasks.h"

#include <algorithm>

namespace laggard::tree {
namespace {

wire::Task a_block_later(wire::Task task) {
  const uint64_t steps = task.end_step() - task.block().first_step();
  task.mutable_block()->set_first_step(task.end_step());
  task.set_end_step(task.end_step() + steps);
  return task;
}

}  // namespace

void NextTasks::note(const wire::Task& task) {
  if (!task.has_census() && !task.has_summarize()) return;
  Latest& latest = latest_[task.has_census() ? 0 : 1];
  if (latest.task.has_block() && latest.task.block().first_step() == task.block().first_step())
    return;
  latest.guess_is_due = a_block_later(latest.task).SerializeAsString() == task.SerializeAsString();
  latest.task = task;
}

std::vector<wire::Task> NextTasks::take_guesses(const TileBuffer& tile) {
  std::vector<wire::Task> guesses;
  for (Latest& latest : latest_) {
    // A real run is a block ahead only after an outage, when a wrong guess would delay its
    // recovery.
    if (tile.may_drop() && latest.task.end_step() != tile.released()) continue;
    const uint64_t end = 2 * latest.task.end_step() - latest.task.block().first_step();
    const auto has_rows = [end](const HeardProcess& process) { return process.next_step >= end; };
    if (!latest.guess_is_due || !std::ranges::all_of(tile.processes(), has_rows)) continue;
    latest.guess_is_due = false;
    guesses.push_back(a_block_later(latest.task));
  }
  return guesses;
}

}  // namespace laggard::tree
