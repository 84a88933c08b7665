// Each rank's lasting share over its group's mean, in each phase of a replay. It is learned from
// two halves of the planes apart, and each is applied to the other, so that noise does not explain
// itself. Learning uses all workers; after that any thread may read it.
#pragma once

#include <vector>

#include "analysis/sample/replay.h"

namespace laggard::analysis {

class Levels {
 public:
  explicit Levels(const Replay& replay);

  // How long a step's phases would take if the ranks of each group were even.
  double even_ns(size_t plane) const;
  // A phase's sums without the lasting differences.
  std::vector<float> levelled(size_t plane, size_t phase) const;
  // Each rank's lasting excess in a step, summed over the phases in which it has one.
  std::vector<double> excess_ns() const;
  // By how much each phase's heaviest rank exceeds the mean over the whole run.
  double heaviest_ns() const;
  // The share of the lasting differences' variance that a sample's few steps could tell.
  double share_seen() const;

 private:
  size_t place(size_t plane, size_t phase, size_t group) const {
    return (plane * replay_.phase_count() + phase) * replay_.groups.size() + group;
  }
  // A run of one plane has no other half.
  const std::vector<float>& shares(size_t phase, size_t half) const {
    return shares_[2 * phase + (replay_.planes() > 1 ? half % 2 : 0)];
  }
  double mean_over_run_ns(size_t phase, size_t group) const;
  void learn(size_t phase, size_t half);
  void discount_chance(size_t phase);

  const Replay& replay_;
  std::vector<uint8_t> halves_;  // By plane.
  std::vector<double> means_;
  std::vector<std::vector<float>> shares_;  // By phase and half.
  double lasting_variance_ = 0;
  double seen_variance_ = 0;
};

}  // namespace laggard::analysis
