// How long to wait before taking silence for failure. A failover is itself work, so on starved
// machines it can cause the next: the wait grows while plans keep changing and nothing is saved.
#pragma once

#include <algorithm>

#include "tree/plan.h"
#include "tree/timing.h"

namespace laggard::tree {

class FailureTimeout {
 public:
  void note(Plan::Change change, net::Time now) {
    changes_ = change.settled ? 0 : changes(now) + 1;
    changed_at_ = now;
  }

  bool is_calm(net::Time now) const { return changes(now) <= kUsualChanges; }
  net::Time at(net::Time now) const {
    return kFailure * (1 << std::clamp(changes(now) - kUsualChanges, 0, kMostDoublings));
  }

 private:
  // One failure, even of several nodes together, and its healing.
  static constexpr int kUsualChanges = 4;
  static constexpr int kMostDoublings = 3;

  int changes(net::Time now) const {
    const net::Time quiet = changes_ > kUsualChanges ? kExclusion : kStall;
    return now - changed_at_ < quiet ? changes_ : 0;
  }

  int changes_ = 0;
  net::Time changed_at_{};
};

}  // namespace laggard::tree
