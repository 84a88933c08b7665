// Each rank's lasting share over its group's mean, in each phase of a replay. It is learned from
// two halves of the planes apart, and each is applied to the other, so that noise does not explain
// itself. Learning uses all workers; after that any thread may read it.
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
  // A run of one plane has no other half.
  const std::vector<float>& shares(size_t phase, size_t half) const {
    return shares_[2 * phase + (replay_.planes() > 1 && !replay_.sample.whole() ? half % 2 : 0)];
  }
  double mean_over_run_ns(size_t phase, size_t group) const {
    return means_ns_[phase * replay_.groups.size() + group];
  }
  void learn(size_t phase, size_t half);
  void discount_chance(size_t phase);

  const Replay& replay_;
  std::vector<uint8_t> halves_;  // By plane.
  std::vector<double> means_ns_;
  std::vector<std::vector<float>> shares_;  // By phase and half.
  double lasting_variance_ = 0;
  double seen_variance_ = 0;
};

}  // namespace laggard::analysis
