// Finds a rung that spends nearly all of a block's room, in few attempts: each is a pass over the
// whole tree. The ladder's estimates give the first, and the attempts so far correct them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "tree/fitting/ladder.h"

namespace laggard::tree {

struct RecordSize {
  uint64_t value_bytes = 0;
  uint64_t bytes = 0;  // In all.
};

class RungSearch {
 public:
  // An attempt fits in `most_bytes`, and ends the search if it takes `enough_bytes`.
  RungSearch(std::vector<Rung> ladder, uint64_t enough_bytes, uint64_t most_bytes);

  const std::vector<Rung>& ladder() const { return ladder_; }
  // Finer than any attempt that fitted, and coarser than any that did not. Empty if the search is
  // over.
  std::optional<size_t> next() const;
  void note(size_t rung, RecordSize size, bool fits);

 private:
  struct Attempt {
    size_t rung;
    double value_bytes;
    double bytes;
  };

  bool is_worth_a_try(size_t rung) const;
  double expected_bytes(size_t rung) const;
  double expected_value_bytes(size_t rung) const;

  std::vector<Rung> ladder_;
  double enough_bytes_;
  double most_bytes_;
  std::optional<Attempt> too_large_;  // The coarsest that was.
  std::optional<Attempt> fitting_;    // The finest that was.
  std::vector<Attempt> attempts_;
};

}  // namespace laggard::tree
