// Guesses a leaf's census and summary of the next block from those of the last ones. Processes that
// wait for room keep a block ahead, so the leaf can work those out while the root waits for other
// leaves and the stores. A guess is used only if the root then asks for the very same. One thread.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "tree/leaf/tile_buffer.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

class NextTasks {
 public:
  // Each task that the leaf is given, without its job.
  void note(const wire::Task& task);
  // Those that `tile` now has the rows for. Each is returned once.
  std::vector<wire::Task> take_guesses(const TileBuffer& tile);

 private:
  // A block's first task of one kind.
  struct Latest {
    wire::Task task;
    bool guess_is_due = false;  // It was like the one before, so the next is likely to be too.
  };

  std::array<Latest, 2> latest_;  // The census and the summary.
};

}  // namespace laggard::tree
