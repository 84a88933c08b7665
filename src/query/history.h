// Each rank's work over a whole run, in a few spans of blocks. It comes from the blocks' levels, so
// its figures are estimates. Making it uses all workers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/selection.h"
#include "query/stored_sums.h"

namespace laggard::query {

struct History {
  struct Span {
    Range<size_t> blocks;
    StepRange steps;
    uint64_t saved_steps = 0;
  };

  std::vector<Span> spans;
  std::vector<int64_t> totals_ns;  // By rank.
  std::vector<float> sums_ns;      // By span and rank.

  std::span<const float> line(size_t span) const {
    return std::span(sums_ns).subspan(span * totals_ns.size(), totals_ns.size());
  }
};

inline void transfer(Archive& archive, History& of) { archive(of.spans, of.totals_ns, of.sums_ns); }

// One sum for each of the trace's ranks, over the selection's part of some blocks. It is zero
// outside the selected tiles.
std::vector<int64_t> sum_blocks(const Trace& trace, const Selection& selection,
                                Range<size_t> blocks);

// Whether summing all blocks takes so long that the history should be kept.
bool is_worth_a_history(const Trace& trace);

std::optional<History> stored_history(const Trace& trace);

// The stored one, or else a new one, which it tries to store. `problem` gets why that failed.
History history_of(const Trace& trace, std::string* problem = nullptr);

// One rank's work in one step, on average over the steps of a span in which it ran.
struct Period {
  StepRange steps;
  double ns = 0;
  double mean_ns = 0;  // Of all ranks.
};

// For the spans in which any of the ranks ran.
std::vector<Period> periods_of(const Trace& trace, const std::vector<RankRange>& ranks);

}  // namespace laggard::query
