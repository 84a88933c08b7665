// Chooses the moments to decode. A run too large to decode whole is stood for by some of its
// moments: each of the others by the one whose exact tallies and lists are most like its own.
// Uses all workers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "analysis/series/series.h"

namespace laggard::analysis {

// What a report may spend on decoded values.
struct Effort {
  size_t decoded_values = 600'000'000;     // About a third of a second on eight cores.
  size_t held_values = 80'000'000;         // Four bytes each.
  size_t measured_values = 1'400'000'000;  // For each fact that the last pass measures.

  // A run with more lists is searched in an excerpt. They count as cost_in_lists() does, and each
  // takes a core about a microsecond.
  size_t lists_read_whole = 4'000'000;
  size_t steps_of_excerpt = 6144;  // It gets more if so few cannot stand for the run.

  // The first three in their usual proportions, with room for so many steps of that trace.
  static Effort for_steps(const query::Trace& trace, size_t steps);
  // The same, but a run with more than so many steps is searched in an excerpt of as many.
  Effort reading(const query::Trace& trace, size_t steps) const;
};

// How many of the series' blocks hold so many values, or else as many steps as `least_blocks` of
// the usual length.
size_t affordable_blocks(const query::Trace& trace, const Series& series, size_t values,
                         size_t least_blocks);
// However long they are, one block cannot show that something lasts.
inline constexpr size_t kFewestBlocks = 2;

struct Choice {
  std::vector<uint32_t> moments;    // Rising.
  std::vector<uint32_t> stand_ins;  // For each of the series' moments, a place in `moments`.
};

Choice choose_moments(const query::Trace& trace, const Series& series, const Effort& effort);

}  // namespace laggard::analysis
