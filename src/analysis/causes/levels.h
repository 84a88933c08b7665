// Each rank's lasting work in each phase of a replay. Of a sample it is learned from two halves of
// the planes apart, and each is applied to the other, so that passing load does not explain itself.
// Learning uses all workers; after that any thread may read it.
#pragma once

#include <vector>

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// Deals each group's work out as a partitioner would. A rank that is over the mean by these weights
// sheds that share of its movable work, and those under it take that on as they have room.
// Ranks that have left by `plane` take no part.
void deal(const Replay& replay, size_t plane, std::span<const float> weights,
          std::span<const float> movable_ns, std::span<float> ns);

// Ranks that are light in one phase get more of the even work of another, where they are then
// waited for. This is how much of the saving of weights is left if each wait ends a phase.
double share_left_by_phases(const Replay& replay);

// Most partitioners take one weight for each rank. Some balance each phase by itself.
enum class Weights : bool { kOneForEachRank, kOneForEachPhase };

class Levels {
 public:
  explicit Levels(const Replay& replay);

  // What it would save to deal the work out by these levels. If what comes and goes `stays_whole`,
  // each rank gives up only of its usual work.
  Saving saving(Weights kind, bool stays_whole = false) const;
  // The same with one weight for each rank, if the ranks met only at the end.
  double saving_at_the_end_ns() const;
  // Each rank's lasting excess in a step, summed over the phases in which it has one.
  std::vector<double> excess_ns() const;

 private:
  // The sums of a phase for dealing that plane out.
  std::vector<float> weights(size_t plane, size_t phase) const;

  const Replay& replay_;
  std::vector<uint8_t> halves_;  // By plane.
  // By half, phase and rank: the sum over the planes. The last phase is all of them together.
  std::array<std::vector<std::vector<float>>, 2> sums_;
  // By rank: what makes its sums those that it would have had, had it stayed. Empty if all do.
  std::vector<float> scales_;
};

}  // namespace laggard::analysis
