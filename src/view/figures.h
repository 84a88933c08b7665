// A block's sums and lists, over all ranks or over one group. The trace holds the first exactly.
// The second are worked out from the group's decoded tiles, and so are within the error bounds.
// Const methods may run on several threads at once.
#pragma once

#include <cstddef>
#include <optional>

#include "analysis/load.h"
#include "query/block_reader.h"

namespace laggard::view {

// What is pictured: one of the trace's columns, or total work.
using Series = std::optional<size_t>;
inline constexpr Series kTotalWork = std::nullopt;

// Whom the figures are of: a place in the trace's groups, or all ranks.
using Scope = std::optional<size_t>;
inline constexpr Scope kAllRanks = std::nullopt;

// Then no tile need be decoded.
inline bool lists_hold_every_rank(const query::Trace& trace) { return trace.ranks() <= kSlowest; }
inline bool is_exact(const query::Trace& trace, Scope scope) {
  return scope == kAllRanks || lists_hold_every_rank(trace);
}

// What Figures costs beyond the block's summary, as decoding_cost() counts.
double scope_cost(const query::Trace& trace, size_t block, Scope scope);

class Figures {
 public:
  Figures(const query::Trace& trace, size_t block, Scope scope);

  const query::BlockReader& reader() const { return reader_; }
  // Its regions are the block's own.
  const Summary& summary() const { return of_group_ ? *of_group_ : reader_.summary(); }
  // The steps' tallies if the block has them, else the windows'.
  const Tallies& finest() const {
    return summary().steps.rows() > 0 ? summary().steps : summary().windows;
  }
  // `tallies` are the summary's windows or its steps.
  const Tally& tally(const Tallies& tallies, size_t place, Series series) const;
  analysis::Load load(const Tally& tally) const { return analysis::Load::of(tally, ranks_); }
  uint32_t ranks() const { return ranks_; }

 private:
  query::BlockReader reader_;
  uint32_t ranks_;
  std::optional<Summary> of_group_;
  Tally all_zero_;  // For a region that the block lacks.
};

}  // namespace laggard::view
