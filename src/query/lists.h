// The ten-slowest lists and sums of a selection. Over all ranks they are stored, and exact; those
// of one group among several are worked out from decoded values. Callable from any thread.
#pragma once

#include <functional>
#include <optional>

#include "query/figures.h"
#include "query/selection.h"

namespace laggard::query {

enum class ListKind { kRegions, kTotalWork };

struct List {
  StepRange steps;               // A window, or one step inside a widened window.
  std::optional<size_t> column;  // Empty for total work.
  const Tally& tally;            // Over the selection's peers that had not left, selected or not.
  double running_ranks;          // The peers that had not left, over which means are taken.
  bool folded = false;           // The block may have folded the column or left out the count.
  int64_t error_ns = 0;          // The most by which any one rank's value can be off.
  bool finest = true;            // No lists of single steps follow it.
};

// The lists of one block for the selection's peers. The trace and the selection must outlive it.
class BlockLists {
 public:
  BlockLists(const Trace& trace, size_t block, const Selection& selection);

  // Visits the lists of one of its saved windows: the window's own, and then, if it is widened and
  // keeps them, those of each selected step inside it. A group has none of the latter.
  void for_each(const Window& window, ListKind kind,
                const std::function<void(const List&)>& visit) const;

 private:
  const Trace& trace_;
  const Selection& selection_;
  const std::optional<size_t> group_;  // Empty if the run has only one.
  const Figures figures_;
};

// A stored list as it is among those of a group's ranks, or of all, that are present in that step.
Tally without_absent(const Trace& trace, std::optional<size_t> group, const Tally& stored,
                     uint64_t step);

// Cuts `windows` into pieces: each is a single gap, or saved windows of one block.
std::vector<std::span<const Window>> split_by_block(std::span<const Window> windows);

}  // namespace laggard::query
