// Guesses a leaf's census and summary of the next block from those of the last ones. The leaf
// works those out as soon as it has the rows, while the root still waits for other leaves or the
// stores, so that of a block's three tasks only the encoding waits for the slowest leaf. A guess is
// used only if the root then asks for the very same. One thread.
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
