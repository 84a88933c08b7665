// How long a thread slept and queued between two looks, by the scheduler's counts. Plain
// arithmetic.
#pragma once

#include <optional>

#include "recorder/thread_times.h"

namespace laggard::paths {

class Idleness {
 public:
  // Totals since the start.
  struct Reading {
    double now_ns = 0;
    ThreadTimes scheduler;
    double in_calls_ns = 0;
  };

  void note(const Reading& reading);
  // So much of that sleep was waiting for another thread's MPI call, and is no longer counted.
  void note_behind(double ns);
  bool is_known() const { return last_.has_value(); }

  // Of the latest time outside calls, the share for which it did not queue for a core.
  double share_unqueued() const { return unqueued_; }
  // How long it surely slept between the last two readings, and how long it queued.
  double asleep_ns() const { return asleep_ns_; }
  double queued_ns() const { return queued_ns_; }
  // The sleep that surely lay outside calls, and the share of the time awake in which it ran.
  double asleep_at_work_ns() const { return asleep_at_work_ns_; }
  double share_running_of_awake() const { return running_of_awake_; }

 private:
  std::optional<Reading> last_;
  double unqueued_ = 1;
  double asleep_at_work_ns_ = 0;
  double running_of_awake_ = 1;
  double asleep_ns_ = 0;
  double queued_ns_ = 0;
};

}  // namespace laggard::paths
