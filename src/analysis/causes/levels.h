// Each rank's lasting work in each phase of a replay. Of a sample it is learned from two halves of
// the planes apart, and each is applied to the other, so that passing load does not explain itself.
// Learning uses all workers; after that any thread may read it.
#pragma once

#include <vector>

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// Deals a group's work out as a partitioner would. A rank that is over the mean by these weights
// sheds that share of its present work, and those under it take that on as they have room.
void deal(std::span<const float> weights, const Peers& peers, std::span<float> ns);

// Most partitioners take one weight for each rank. Some balance each phase by itself.
enum class Weights : bool { kOneForEachRank, kOneForEachPhase };

class Levels {
 public:
  explicit Levels(const Replay& replay);

  // How long the run would take, but for its communication, if each group's ranks were even.
  static double even_ns(const Replay& replay, std::span<const double> weights);
  static double even_ns(const Replay& replay) { return even_ns(replay, replay.weights()); }

  // What it would save to deal the work out by these levels.
  Saving saving(Weights kind) const;
  // Each rank's lasting excess in a step, summed over the phases in which it has one.
  std::vector<double> excess_ns() const;

 private:
  const Replay& replay_;
  std::vector<uint8_t> halves_;  // By plane.
  // By half, phase and rank: the sum over the planes. The last phase is all of them together.
  std::array<std::vector<std::vector<float>>, 2> sums_;
};

}  // namespace laggard::analysis
