// The heat map. Each cell holds the worst known value among its steps and processes, so zooming out
// hides no straggler. Callable from several threads at once.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "view/canvas.h"
#include "view/library.h"

namespace laggard::view {

// What lies under the exact lists and stalls. Asked for by name, the last two give only as many
// bins of steps as are quick to decode, and at least one.
enum class Backdrop {
  kGlance,  // As a sketch, but from one block in each bin of steps. See paint_glance().
  kSketch,  // The means of neighbouring ranks.
  kLevels,  // Each rank's mean step in each block.
  kTiles,   // Every value.
};

struct Subject {
  Series series = kTotalWork;
  Measure measure = Measure::kTime;
  Scope scope = kAllRanks;  // Whose mean it is. The lanes say who is shown.
  // As the search judged them, the worst first. A block's own index holds only candidates, such as
  // every step of a host that became slow in that block.
  std::span<const analysis::Spell> stalls{};
  std::optional<size_t> count{};  // For the measures that need one.
};

struct Picture {
  uint32_t step_bins = 0;
  std::vector<Cell> cells;  // Bin of steps by bin of steps.
  Backdrop source = Backdrop::kTiles;
  std::optional<Backdrop> next;         // A better one that is worth waiting for.
  size_t undecoded = 0;                 // Tiles between it and every value.
  std::vector<float> errors_ns;         // As in Canvas.
  std::vector<analysis::Spell> stalls;  // The worst that begin in view, worst first.
  std::string problem;                  // Why some of it is blank.
};

// With no source, it takes the best that is quick for all bins.
Picture paint_picture(const query::Trace& trace, Library& library, Subject subject, StepBins across,
                      const LaneBins& down, std::optional<Backdrop> source);

// A first look, for a view of so many blocks that even their sketches would keep the user waiting.
// Empty for any other view.
std::optional<Picture> paint_glance(const query::Trace& trace, Library& library, Subject subject,
                                    const StepBins& across, const LaneBins& down);

}  // namespace laggard::view
