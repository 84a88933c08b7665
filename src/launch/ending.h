// Waiting for the end of a run whose roles are all on this host. These calls block.
#pragma once

#include <chrono>
#include <functional>

#include "net/cluster.h"
#include "tree/control.h"

namespace laggard::launch {

// Tells how long a run has made no progress, so that nobody waits for it for ever.
class StallClock {
 public:
  using Clock = std::chrono::steady_clock;

  void note(const tree::RunProgress& progress) {
    if (progress.settled_steps <= settled_steps_) return;
    settled_steps_ = progress.settled_steps;
    restart();
  }
  void restart() { since_ = Clock::now(); }
  Clock::duration stalled_for() const { return Clock::now() - since_; }

 private:
  uint64_t settled_steps_ = 0;
  Clock::time_point since_ = Clock::now();
};

bool stores_hold_the_end(const net::Cluster& cluster);

// Like tree::watch_run. Aggregators leave soon after the end, perhaps before this process hears of
// it, so once `rows_are_in` it also asks the stores now and then.
bool wait_for_end(const net::Cluster& cluster,
                  const std::function<tree::NextMove(const tree::RunProgress&)>& decide,
                  const std::function<bool()>& rows_are_in);

}  // namespace laggard::launch
