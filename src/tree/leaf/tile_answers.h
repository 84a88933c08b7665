// What a leaf has worked out for the block in progress, and guessed for the next. When a tile moves
// or the root changes, the block starts again, and every other leaf answers from here. A leaf takes
// the next block's census and summary for like the last ones, and starts on them as soon as it has
// the rows, so that of a block's three tasks only the encoding waits for the slowest leaf. A guess
// is used only if the root then asks for the very same. One thread.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// Empty until it has been worked out.
using Answer = std::optional<wire::Result>;

class TileAnswers {
 public:
  // Starts on a task that nobody is working on.
  using Start = std::function<void(const wire::Task&, std::shared_ptr<Answer>)>;

  // The place for the answer to `task`, which must have no job, since that differs each time.
  std::shared_ptr<Answer> take(const wire::Task& task, const TileBuffer& tile, const Start& start);
  // Starts on each guess once, when `tile` has its rows.
  void work_ahead(const TileBuffer& tile, const Start& start);
  void forget_steps_below(uint64_t step);

 private:
  struct Kept {
    StepRange steps;
    uint64_t digest;
    std::shared_ptr<Answer> answer;
  };
  struct Guess {
    wire::Task task;
    bool is_due = false;  // Not after a wrong guess, since this one is likely to be wrong too.
  };

  std::shared_ptr<Answer> find(const wire::Task& task, const TileBuffer& tile, const Start& start);

  std::vector<Kept> kept_;
  std::array<Guess, 2> guesses_;  // The census and the summary.
};

}  // namespace laggard::tree
