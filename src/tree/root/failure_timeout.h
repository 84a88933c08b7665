// How long to wait before taking silence for failure. A failover is itself work, so on starved
// machines it does harm and can cause the next. The wait therefore grows with the delays of those
// that turn out to be alive, and while nodes keep moving and nothing is saved. One thread.
#pragma once

#include <optional>

#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class FailureTimeout {
 public:
  void note(Plan::Change change, net::Time now);
  // A heartbeat, a reply to one, or this process's own wake-up came so much later than was due.
  void note_delay(net::Time delay, net::Time now);
  // This host's link is full. It then loses packets, and TCP leaves single connections silent for
  // seconds while it sends them again.
  void note_full_link(net::Time now);
  // Takes on the root's for_load(), since the root sees the delays of all.
  void adopt(net::Time for_load, net::Time now);

  net::Time at(net::Time now) const;
  net::Time for_load(net::Time now) const;
  // The like of kSuspicion.
  net::Time suspicion(net::Time now) const { return for_load(now) + kSuspicion - kFailure; }
  bool is_calm(net::Time now) const;

 private:
  int changes(net::Time now) const;

  int changes_ = 0;
  net::Time changed_at_{};
  net::Time stretched_{};
  net::Time stretched_at_{};
  std::optional<net::Time> delayed_at_;
  net::Time ceiling_{};  // For the delays that ended then.
};

}  // namespace laggard::tree
