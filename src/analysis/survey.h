// One pass over a selection's summaries, which gathers all that the analyses work from. It decodes
// no tile, so its sums and lists are exact. Plain data; taking it uses all workers.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "analysis/coverage.h"
#include "analysis/load.h"
#include "query/selection.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

// A step, or a widened window that kept no lists for its steps.
struct Row {
  // One of the ranks with the most total work.
  struct Listed {
    uint32_t rank = 0;
    float over_mean = 0;  // As a fraction, and without any stall.
  };

  StepRange steps;
  Load work;
  double all_regions_ns = 0;     // The mean of work and waits together.
  std::bitset<kMaxRegions> ran;  // By column.
  uint32_t listed = 0;
  std::array<Listed, kSlowest> entries{};

  // The rank that the others waited for comes first.
  std::span<const Listed> slowest() const { return {entries.data(), listed}; }
  // The slowest rank, and percent imbalance as a fraction, had no rank stalled.
  Listed steady_slowest() const;
  double steady_over_mean() const { return std::max(steady_slowest().over_mean, 0.0F); }
  // The imbalance time that stalls added, and the rest.
  double stalled_ns() const { return work.imbalance_ns() - steady_ns(); }
  double steady_ns() const {
    return std::min(steady_over_mean() * work.mean_ns, work.imbalance_ns());
  }
};

// A leaf sees one block, so at its edge it cannot tell a stall from the start or end of new load.
enum class Beyond : uint8_t { kNormal, kStillSlow, kUnknown };

// A stall whose region is a column of the trace.
struct SeenStall : Stall {
  uint32_t block = 0;
  Beyond before = Beyond::kNormal;
  Beyond after = Beyond::kNormal;
};

// An equal share of the selected steps.
struct Period {
  StepRange steps;
  uint64_t saved_steps = 0;
  Load work;
  double worst_over_mean = 0;  // Of any one row.
  std::vector<Load> regions;   // By column.
};

struct Survey {
  StepRange steps;  // Whole windows, gaps included.
  uint64_t saved_steps = 0;
  Load work;
  std::vector<Load> regions;  // By column.
  std::vector<Row> rows;
  std::vector<Period> periods;
  // For ranks among those with the most total work: by column, their time over the mean.
  std::unordered_map<uint32_t, std::vector<double>> excess_ns_of_rank;
  std::vector<SeenStall> stalls;  // By step and rank. Also those of the blocks' other steps.
  std::vector<Unreadable> unreadable;
};

// Throws Error if more than a few blocks cannot be read.
Survey take_survey(const query::Trace& trace, StepRange steps);

inline std::vector<std::string> describe_gaps(const query::Trace& trace, const Survey& survey) {
  return describe_gaps(trace, survey.steps, survey.unreadable);
}

// Says on stderr why blocks were unreadable, and returns whether any was.
bool complain_of_unreadable(const Survey& survey);

}  // namespace laggard::analysis
