// Where the values of a simulated run come from: a pattern, or a file of timings.
// Every method may be called from several threads at once, and in a forked child.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "model/block_shape.h"
#include "model/life.h"
#include "model/limits.h"
#include "model/range.h"
#include "query/trace.h"

namespace laggard {

struct CountSource {
  std::string name;
  int64_t largest = 0;
  // Writes a number from 0 to `largest` for each of `ranks`. It cannot fail.
  std::function<void(uint64_t step, RankRange ranks, std::span<int64_t> line)> read;
};

// Whom one wait is for.
struct NeighbourSource {
  size_t region = 0;
  bool changes = false;  // Or else they are those of step 0 throughout.
  // Empty if it is for all ranks. Otherwise it replaces the list, and cannot fail.
  std::function<void(uint64_t step, uint32_t rank, std::vector<int>& ranks)> read{};
};

class Source {
 public:
  virtual ~Source() = default;

  uint64_t steps() const { return steps_; }
  uint32_t ranks() const { return ranks_; }
  const std::vector<Region>& regions() const { return regions_; }
  // The application's own number for a step.
  virtual int64_t label(uint64_t step) const { return static_cast<int64_t>(step); }
  // False for a step whose values are unknown, as in an exported gap. It is never read.
  virtual bool has_step(uint64_t /*step*/) const { return true; }
  // How many steps a rank runs before it finishes. Its later values are zero.
  uint64_t steps_of(uint32_t rank) const {
    return steps_of_rank_.empty() ? steps_ : steps_of_rank_[rank];
  }
  // Whether it then dies in the next step instead.
  ProcessState way_of_end(uint32_t rank) const {
    return ways_of_ends_.empty() ? ProcessState::kFinished : ways_of_ends_[rank];
  }
  int64_t largest_ns() const { return largest_ns_; }
  // These two size the rings, whose rows have the regions and then the counts.
  size_t row_values() const { return regions_.size() + counts.size(); }
  int64_t largest_value() const;
  // Writes a row of regions().size() values, each from 0 to kMaxStepNs, for each of `ranks`.
  // It cannot fail: a source checks its whole input when it is opened.
  virtual void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const = 0;
  // The same values, as a line for each region in turn. A line lasts only during its call.
  using TakeLine = std::function<void(size_t region, std::span<const int64_t> line)>;
  virtual void read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const;

  // A count's line, with zeros for the ranks that have finished.
  void read_count(size_t count, uint64_t step, RankRange ranks, std::span<int64_t> line) const;

  std::vector<CountSource> counts;
  std::vector<NeighbourSource> neighbours;
  // About how long a step of the run that it stands for takes. Zero if that is unknown.
  int64_t step_ns = 0;
  // Each rank's number in the user's file. Empty if they are the same.
  std::vector<uint32_t> ranks_in_file;
  query::Hosts hosts;  // Empty unless the user's files name them.

 protected:
  Source(uint64_t steps, uint32_t ranks, std::vector<Region> regions)
      : steps_(steps), ranks_(ranks), regions_(std::move(regions)) {}

  uint64_t steps_;
  std::vector<uint64_t> steps_of_rank_;     // Empty if all run to the end. At least one does.
  std::vector<ProcessState> ways_of_ends_;  // Empty if all finish.
  uint32_t ranks_;
  std::vector<Region> regions_;
  int64_t largest_ns_ = UINT32_MAX;
};

}  // namespace laggard
