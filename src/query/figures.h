// A block's sums and lists, over all ranks or over one group. The trace holds the first exactly.
// The second are worked out from the group's decoded tiles, and so are within the error bounds.
// Const methods may run on several threads at once.
#pragma once

#include <cstddef>
#include <optional>

#include "query/block_reader.h"

namespace laggard::query {

// Then no tile need be decoded, and a group's figures are exact too.
inline bool lists_hold_every_rank(const Trace& trace) { return trace.ranks() <= kSlowest; }

// A block's summary over all ranks, with total work by the kinds that the trace has settled on.
Summary settled_summary(const Trace& trace, size_t block);

class Figures {
 public:
  // `group` is a place in the trace's groups, or empty for all ranks.
  Figures(const Trace& trace, size_t block, std::optional<size_t> group);

  const BlockReader& reader() const { return reader_; }
  // Its regions are the block's own.
  const Summary& summary() const { return worked_out_ ? *worked_out_ : reader_.summary(); }
  // The steps' tallies if the block has them, else the windows'.
  const Tallies& finest() const { return summary().finest(); }
  // `tallies` are the summary's windows or its steps. With no column, it is that of total work.
  const Tally& tally(const Tallies& tallies, size_t place, std::optional<size_t> column) const;
  // Whether even over all ranks, the lists of total work are from decoded values.
  bool decodes_totals() const { return decodes_totals_; }
  uint32_t ranks() const { return ranks_; }
  // The most by which one rank's decoded value in that window can be off.
  int64_t tolerance_ns(size_t window, std::optional<size_t> column) const;

 private:
  const Trace& trace_;
  BlockReader reader_;
  uint32_t ranks_;
  std::optional<Summary> worked_out_;
  bool decodes_totals_;
  Tally all_zero_;  // For a region that the block lacks.
};

}  // namespace laggard::query
