// The heat map's cells, and the rule by which each keeps the worst value that it is offered.
// Several threads may paint at once; take() comes after them.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "analysis/stalls/spell.h"
#include "view/bins.h"
#include "view/layers.h"

namespace laggard::view {

// What a cell's value rests on, from the weakest up. It follows from the value's bound alone.
enum class Evidence : uint32_t { kNone, kEstimate, kBounded, kExact };

// The page reads these as they lie in memory.
struct Cell {
  float ns = 0;
  uint32_t step = 0;  // Counted from its bin's start.
  uint32_t rank : 24 = 0;
  Evidence basis : 2 = Evidence::kNone;
  uint32_t averaged : 1 = 0;  // It is the mean step of a widened window.
  uint32_t level : 1 = 0;     // The estimate is that rank's mean over a block.
  uint32_t damaged : 1 = 0;   // Some of the cell's values cannot be read.
  uint32_t shared : 1 = 0;    // The estimate is from that rank's own samples or widened window.
  uint32_t absent : 1 = 0;    // It has no value, because its ranks have ended.
  uint32_t died : 1 = 0;      // That is how `rank` ended.

  // A cell without a value has no estimate, so `shared` is free to say that the status is unknown.
  void set_absent(ProcessState how) {
    absent = 1;
    died = how == ProcessState::kDied;
    shared = how == ProcessState::kEnded;
  }
};
static_assert(sizeof(Cell) == 12);

enum class Measure {
  kTime,
  kOverMean,  // Less the step's mean, which takes out whatever slows all processes alike.
  kStalls,    // The stalls alone, each less its process's usual time. Needs no tile.
  kCount,     // One of the trace's counts, in place of the time.
  kPerUnit,   // The time for each unit of a count.
};

class Canvas {
 public:
  Canvas(const StepBins& across, const LaneBins& down, Measure measure,
         const query::Presence& presence);

  // `ns` has a line of values for each listing: decoded ones, or else means of neighbours. `spots`
  // pick from these, after the first `skipped` of each line.
  void paint_lines(const Listings& listings, std::span<const float> ns, size_t skipped,
                   std::span<const Spot> spots, bool decoded);
  // `ns` is one line, of mean steps over all of `windows`.
  void paint_levels(const Listings& windows, std::span<const float> ns,
                    std::span<const Spot> spots);
  // The plane is of a count, and has a line for each of `windows`.
  void paint_counted(const Listings& windows, const Plane& plane, size_t skipped,
                     std::span<const Spot> spots);
  void paint_lists(const Listings& listings);
  // The stall lies in one of the listings.
  void paint_indexed(const Listings& listings, const Stall& stall, bool is_sampled);
  void paint_excess(const analysis::Spell& stall);
  void mark_damaged(const Listings& windows, std::span<const Spot> spots);

  // For each bin of steps, the most by which any of its bounded cells is off.
  const std::vector<float>& errors_ns() const { return errors_ns_; }
  // Bin of steps by bin of steps.
  std::vector<Cell> take() { return std::move(cells_); }

 private:
  // Calls `paint(bin, places)` for each bin that some of the listings overlap.
  template <typename Paint>
  void for_each_bin(const Listings& listings, Paint paint);
  // The time for one step that is shown as zero, and the most by which that is off.
  double zero_ns(const Listing& listing) const {
    return measure_ == Measure::kOverMean ? listing.per_step(listing.load.mean_ns) : 0;
  }
  float zero_error_ns(const Listings& listings, size_t place) const {
    return measure_ == Measure::kOverMean ? listings.listed_error_ns(place) : 0;
  }
  // The caller holds the bin's lock. An absent rank's value is not taken.
  void offer(size_t bin, uint32_t lane_bin, StepRange steps, Cell offered, float error_ns);

  const StepBins& across_;
  const uint64_t first_step_;  // In view.
  const LaneBins& down_;
  Measure measure_;
  const query::Presence& presence_;
  std::vector<ProcessState> ways_of_ends_;  // By rank, up to the last that has ended.
  std::vector<Cell> cells_;
  std::vector<float> errors_ns_;
  std::vector<std::mutex> bin_mutexes_;
};

}  // namespace laggard::view
