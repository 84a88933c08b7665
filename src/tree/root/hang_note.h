// Saves the time of steps that a hang keeps from ending, as a provisional note: each region's sum
// since the settled steps. It is no window, and changes no schedule. One thread.
#pragma once

#include <optional>

#include "tree/root/hang_watch.h"

namespace laggard::tree {

class HangNote {
 public:
  // Between blocks, while the program's steps cut. Returns a block without steps once a note is
  // due and all running ranks have answered. The run's clock shows `now_ns`.
  std::optional<format::Block> review(const Standing& at, const HangWatch& hangs, net::Time now,
                                      int64_t now_ns);
  // For the plan: when the agents were last asked for their ranks' times.
  int64_t asked_ns() const { return asked_ns_; }

 private:
  int64_t asked_ns_ = 0;
  std::optional<net::Time> asked_at_;  // Unless that has been answered, or the steps have gone on.
  net::Time stall_began_at_{};
  net::Time noted_stall_{};
};

}  // namespace laggard::tree
