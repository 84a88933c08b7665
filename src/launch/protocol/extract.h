// The part of an assignment that concerns one supervisor: the outline, which all need, and the
// moves of some aggregators. Only that travels to it. Pure functions.
#pragma once

#include <map>
#include <vector>

#include "launch/protocol/assignment.h"

namespace laggard::launch {

// An assignment's digests, from which that of any extract takes no more than its concerns.
class Digests {
 public:
  explicit Digests(const wire::Assignment& assignment);

  uint64_t of_all() const { return all_; }
  uint64_t of(const wire::Concerns& concerns) const;
  // Those of `concerns` that have moved, since `before` or at all.
  std::vector<uint32_t> moved(const wire::Concerns& concerns, const Digests* before) const;

 private:
  uint64_t outline_;
  uint64_t all_;
  std::map<uint32_t, uint64_t> moves_;  // By aggregator.
};

wire::Extract extract_of(const wire::Assignment& assignment, const std::vector<uint32_t>& moved);
// Its assignment must fit.
void merge(wire::Assignment& assignment, const wire::Extract& extract);

}  // namespace laggard::launch
