// What a leaf has worked out for the block in progress, and guessed for the next. When a tile moves
// or the root changes, the block starts again, and every other leaf answers from here. One thread.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// Empty until it has been worked out.
using Answer = std::optional<wire::Result>;

class TileAnswers {
 public:
  struct Found {
    std::shared_ptr<Answer> answer;
    bool is_new = false;  // So nobody is working on it.
  };

  // The place for the answer to `task`, which must have no job, since that differs each time.
  Found find(const wire::Task& task, const TileBuffer& tile);
  void forget_steps_below(uint64_t step);

 private:
  struct Kept {
    StepRange steps;
    uint64_t digest;
    std::shared_ptr<Answer> answer;
  };

  std::vector<Kept> kept_;
};

}  // namespace laggard::tree
