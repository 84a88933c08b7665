// What a leaf remembers of an agent's observations of one process. One thread; copies are cheap,
// and may go to another.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "model/range.h"
#include "tree/wire/observation.pb.h"

namespace laggard::tree {

class Observed {
 public:
  struct Interval {
    StepRange steps;
    int64_t off_core_ns = 0;
    int64_t stopped_ns = 0;
  };

  // Forgets the intervals that end before `released`.
  void take(wire::Observation observation, uint64_t released);

  // All its fields are empty until there is one. Its intervals are in intervals().
  const wire::Observation& latest() const {
    return latest_ ? *latest_ : wire::Observation::default_instance();
  }
  // In order, and apart from each other.
  const std::vector<Interval>& intervals() const { return intervals_; }

 private:
  std::shared_ptr<const wire::Observation> latest_;
  std::vector<Interval> intervals_;
};

}  // namespace laggard::tree
