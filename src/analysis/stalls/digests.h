// What the blocks' exact summaries say about stalls, without decoding a value: the writer's spells,
// and where a region's slowest time rose. Blocks may be added from several threads at once.
#pragma once

#include <vector>

#include "analysis/stalls/holdups.h"
#include "analysis/stalls/spell.h"
#include "query/trace.h"
#include "summary/summary.h"

namespace laggard::analysis {

class Digests {
 public:
  // The trace must outlive it.
  Digests(const query::Trace& trace, Range<size_t> blocks)
      : trace_(trace), blocks_(blocks), digests_(blocks.count) {}

  Range<size_t> blocks() const { return blocks_; }
  bool has(size_t block) const { return blocks_.contains(block) && at(block).read; }
  bool is_overfull(size_t block) const { return at(block).overfull; }
  // Once for a block.
  void add(size_t block, const Summary& summary);

  // The writer's, joined across blocks.
  std::vector<Spell> spells() const;
  Ticks ticks() const;
  // Whether one of the writer's spells is a stall, as far as the lists can tell.
  bool uphold(const Spell& spell) const;
  // Steps in which the slowest ranks stood above their usual, and were more or stood longer than
  // the writer is sure to keep. The largest come first.
  std::vector<StepRange> leads() const;

 private:
  // One region in a window's mean step.
  struct Peak {
    float slowest_ns = 0;
    float tenth_ns = 0;
    float mean_ns = 0;
  };
  struct Digest {
    bool read = false;
    bool overfull = false;
    std::vector<Spell> spells;
    Ticks ticks;
    std::vector<std::vector<Peak>> peaks;  // By column and window. None for a wait.
    // The work regions' lists, kSideSteps from each end of the block, as spells of a mean step.
    std::vector<Spell> listed;
  };

  const Digest& at(size_t block) const { return digests_[block - blocks_.first]; }
  // The median over those of the steps in which the region ran.
  Peak usual_peak(StepRange steps, size_t column) const;
  bool may_go_on(const Spell& spell, uint64_t step) const;

  const query::Trace& trace_;
  Range<size_t> blocks_;
  std::vector<Digest> digests_;
};

}  // namespace laggard::analysis
