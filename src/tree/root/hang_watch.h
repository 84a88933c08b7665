// Notices that the program may hang, so that what it has done is saved before someone kills the
// job. In steps that is when none becomes whole, and in ticks when no process makes a call. One
// thread.
#pragma once

#include <optional>

#include "tree/root/standing.h"

namespace laggard::tree {

class HangWatch {
 public:
  explicit HangWatch(net::Time now) : stepped_at_(now) {}

  // A further step is whole. Before `progress` is taken into the standing.
  void note_step(const Standing& before, const wire::Progress& progress, net::Time now);
  // Between blocks, while the clock cuts and all ranks are heard.
  void watch_calls(const Standing& at, net::Time now);
  // This process does not know whether the program has moved in a pause of its own.
  void discount_pause(net::Time pause, net::Time now) {
    paused_for_ = std::min(paused_for_ + pause, now - stepped_at_);
  }
  // The steps have been numbered anew.
  void forget_steps(net::Time now);
  void note_record() { is_put_off_ = false; }
  // The budget has no room for a block that a hang closes, until another has been saved.
  void put_off() { is_put_off_ = true; }

  net::Time stepped_at() const { return stepped_at_; }
  net::Time stalled_for(net::Time now) const { return now - stepped_at_ - paused_for_; }
  net::Time longest_stall() const { return longest_stall_; }
  bool has_stalled(const Standing& at, net::Time now) const;
  uint32_t stalls_survived() const { return stalls_survived_; }
  // Whether the whole steps should be saved now. Rows last came at `moved_at`.
  bool wants_steps(const Standing& at, net::Time moved_at, net::Time now) const;
  // The same for the ticks before a hang.
  bool wants_ticks(const Standing& at) const { return !is_put_off_ && hung_through_ > at.settled; }

 private:
  void note_end_of_stall(net::Time length);
  bool can_afford(const Standing& at, net::Time stall) const;

  net::Time stepped_at_;    // When the last whole step ended.
  net::Time paused_for_{};  // Since then.
  bool has_stepped_ = false;
  std::optional<net::Time> quiet_since_;  // No process has made a call.
  bool has_asked_for_ticks_ = false;      // In that time.
  uint64_t hung_through_ = 0;
  net::Time longest_stall_{};  // Of either kind, that has ended.
  uint32_t stalls_survived_ = 0;
  bool is_put_off_ = false;
};

}  // namespace laggard::tree
