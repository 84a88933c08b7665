// What the blocks' exact summaries say about stalls, without decoding a value: the writer's spells,
// and where a region's slowest time rose. Blocks may be added from several threads at once.
#pragma once

#include <mutex>
#include <vector>

#include "analysis/stalls/holdups.h"
#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

// Steps in which the slowest ranks stood above their usual, and were more or stood longer than the
// writer is sure to keep.
struct Lead {
  StepRange steps;
  double excess_ns = 0;
};

class Digests {
 public:
  // The trace must outlive it.
  Digests(const query::Trace& trace, Range<size_t> blocks)
      : trace_(trace), blocks_(blocks), digests_(blocks.count) {}

  Range<size_t> blocks() const { return blocks_; }
  bool has(size_t block) const { return blocks_.contains(block) && !at(block).columns.empty(); }
  bool is_overfull(size_t block) const { return at(block).overfull; }
  // Once for a block.
  void add(size_t block, const Summary& summary);

  // Those of the writer's, joined across blocks, that the lists uphold.
  std::vector<Spell> spells() const;
  std::vector<Spell> holdups() { return holdups_.find(trace_.ranks()); }
  std::vector<Lead> leads() const;  // The largest come first.

 private:
  // One region in a plane's mean step.
  struct Peak {
    float slowest_ns = 0;
    float tenth_ns = 0;
    float mean_ns = 0;

    bool operator<(const Peak& other) const { return slowest_ns < other.slowest_ns; }
  };
  // Empty for a wait.
  struct Column {
    std::vector<Peak> peaks;  // By plane.
    std::vector<Spell> spells;
    std::vector<Spell> listed;  // Its lists, kSideSteps from each end of the block.
  };
  struct Digest {
    bool overfull = false;
    double work_ns = 0;             // The mean rank's, in its first step.
    std::vector<StepRange> planes;  // The shortest spans that have lists.
    std::vector<Column> columns;
  };

  const Digest& at(size_t block) const { return digests_[block - blocks_.first]; }
  StepRange plane_with(uint64_t step) const;  // One of a spell's.
  // Of those of the steps in which the region ran, with that share of them below it.
  Peak usual_peak(StepRange steps, size_t column, double share) const;
  bool may_go_on(const Spell& spell, uint64_t step) const;
  // Whether one of the writer's spells is a stall, as far as the lists can tell. `steps` are its
  // own, with those of its other parts beyond gaps.
  bool uphold(const Spell& spell, StepRange steps) const;

  const query::Trace& trace_;
  Range<size_t> blocks_;
  std::vector<Digest> digests_;
  std::mutex holdups_mutex_;
  Holdups holdups_;
};

}  // namespace laggard::analysis
