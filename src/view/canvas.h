// The heat map's cells, and the rule by which each keeps the worst value that it is offered.
// Several threads may paint at once; take() comes after them.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "view/bins.h"
#include "view/layers.h"

namespace laggard::view {

// What a cell's value rests on, from the weakest up.
enum class Evidence : uint32_t { kNone, kMean, kBounded, kExact };

// The page reads these as they lie in memory.
struct Cell {
  float ns = 0;
  uint32_t step = 0;  // Counted from its bin's start.
  uint32_t rank : 24 = 0;
  Evidence basis : 2 = Evidence::kNone;
  uint32_t averaged : 1 = 0;  // It is the mean step of a widened window.
  uint32_t level : 1 = 0;     // The mean is that rank's over a block, not that of neighbours.
  uint32_t damaged : 1 = 0;   // Some of the cell's values cannot be read.
  uint32_t shared : 3 = 0;    // One if the mean is a step's share of its widened window.
};
static_assert(sizeof(Cell) == 12);

enum class Measure {
  kTime,
  kOverMean,  // Less the step's mean, which takes out whatever slows all processes alike.
  kStalls,    // The indexed stalls alone, each less its process's usual time. Needs no tile.
};

class Canvas {
 public:
  Canvas(StepBins across, const LaneBins& down, Measure measure);

  // `ns` has a line of values for each listing. `spots` pick from these, after the first `skipped`
  // of each line. `kind` says what they are.
  void paint_estimates(const Listings& listings, std::span<const float> ns, size_t skipped,
                       std::span<const Spot> spots, Cell kind);
  // `ns` is one line, of mean steps over all of `windows`.
  void paint_levels(const Listings& windows, std::span<const float> ns,
                    std::span<const Spot> spots);
  void paint_lists(const Listings& listings, Cell kind);
  void paint_exact(uint64_t step, uint32_t rank, double ns);
  void mark_damaged(const Listings& windows, std::span<const Spot> spots);

  // The time for one step that is shown as zero.
  double zero_ns(const Listing& listing) const {
    return measure_ == Measure::kOverMean ? listing.per_step(listing.load.mean_ns) : 0;
  }

  // Bin of steps by bin of steps.
  std::vector<Cell> take() { return std::move(cells_); }

 private:
  // Calls `paint(bin, places)` for each bin that some of the listings overlap.
  template <typename Paint>
  void for_each_bin(const Listings& listings, Paint paint);
  // The caller holds the bin's lock.
  void offer(size_t bin, uint32_t lane_bin, StepRange steps, Cell offered);

  StepBins across_;
  const LaneBins& down_;
  Measure measure_;
  bool single_values_;  // Each cell is one rank in one step.
  std::vector<Cell> cells_;
  std::vector<std::mutex> bin_mutexes_;
};

}  // namespace laggard::view
