// Reads a trace's values again, in the very steps that a sentence names. A search chooses ranks
// that are high in its sample, so there they seem higher than they are. Each block is decoded once
// for all questions, and only what they ask for is kept. Uses all workers.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "analysis/sample/readings.h"
#include "analysis/sample/sample.h"

namespace laggard::analysis {

// How some ranks compare with their peers. Ranks that have ended count on neither side.
struct Question {
  std::vector<size_t> columns = {};  // Their times are added up.
  std::vector<uint32_t> ranks = {};  // Rising, as the peers are. There may be none.
  std::vector<uint32_t> peers = {};
  std::vector<uint32_t> moments = {};     // Rising.
  std::vector<size_t> lead_columns = {};  // Those in which to compare them one by one as well.
  bool asks_for_rises = false;
  // If there are any, and not all blocks can be read: only those that hold one of these are.
  std::vector<uint32_t> telling_moments = {};
  // It has no ranks, and needs no rank's single steps. A whole block may then be read by its
  // levels, which all count for the quarter in which it begins.
  bool asks_only_for_totals = false;
};

// What one moment shows besides its reading. Times are those of one step.
struct Detail {
  double top_ns = 0;                  // How far the slowest of both sides was over their mean.
  std::vector<double> leads_ns = {};  // The excess in each of the lead columns.
  // A rank's rise is its time over the middle rank's, less what it has over that one in the calmer
  // steps of the block. These are of the question's ranks, or with none of the peers.
  double rise_ns = 0;                     // The highest.
  std::vector<float> some_rises_ns = {};  // Of the same few ranks in every moment.
};

struct Evidence {
  Readings readings;  // One for each moment that was read.
  std::vector<Detail> details;
  // Each of the trace's ranks' time in the quarters of those moments.
  std::array<std::vector<float>, 4> quarters_ns;
  // Unless the question's moments lie in more blocks than can be afforded, or an excerpt lacks some
  // of the steps between them. Blocks from all over were read then.
  bool is_whole = true;

  std::vector<float> totals_ns(size_t first_quarter = 0, size_t quarters = 4) const;
};

// Blocks that cannot be read are added to the series' `unreadable`, and left out. A question
// whose moments in a block all have planes in `decoded`, if that is given, takes them from there.
std::vector<Evidence> reread(const query::Trace& trace, Series& series,
                             std::span<const Question> questions, const Effort& effort,
                             const Sample* decoded);

// By rank.
struct RankTotals {
  std::vector<double> work_ns;
  std::vector<double> other_ns;
};

// Over the whole series. Of whole blocks it reads only the levels, and in a long series some blocks
// stand for those around them.
RankTotals totals_by_rank(const query::Trace& trace, const Series& series);

// The moments that have some of these steps.
std::vector<uint32_t> moments_in(const Series& series, std::span<const StepRange> steps);

}  // namespace laggard::analysis
