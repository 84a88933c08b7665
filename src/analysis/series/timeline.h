// A run's imbalance over time, from its exact series. Plain data and pure functions.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "analysis/series/series.h"

namespace laggard::analysis {

// An equal share of the selected steps, or for ticks of the time, in whole windows.
struct Bar {
  StepRange steps;
  // Its ends, as shares of the axis.
  double from = 0;
  double to = 0;
  uint64_t saved_steps = 0;
  double wall_ns = 0;
  Load work;
  double worst_over_mean = 0;  // Of any one moment that is not far shorter than the others.
  std::vector<Load> regions;   // By column.
};

struct Timeline {
  StepRange steps;
  std::vector<Bar> bars;
  std::array<std::string, 2> ends = {};  // Of the axis: steps or times.
};

Timeline draw_up_timeline(const query::Trace& trace, const Series& series);

// The step that best divides the run into a better and a worse part, or a worse spell that passed.
struct Change {
  uint64_t step = 0;
  std::optional<uint64_t> until;  // The step after a spell. Then `before` is the rest of the run.
  Load before;
  Load after;
  std::vector<StepRange> spikes = {};  // Left out of both, because they would hide the change.
  std::optional<uint64_t> hang = {};   // The step from which the run hung. Neither has those.
};

// Empty if the imbalance stays about the same.
std::optional<Change> find_change(const Series& series);

}  // namespace laggard::analysis
