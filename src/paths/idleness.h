// Tells naps from work, by the scheduler's count of how long a thread has slept. A process cannot
// do that itself without a system call. Plain arithmetic.
#pragma once

#include <optional>

#include "recorder/thread_times.h"

namespace laggard::paths {

class Idleness {
 public:
  // All but the last are totals since the start.
  struct Reading {
    double now_ns = 0;
    ThreadTimes scheduler;
    double between_polls_ns = 0;
    double broken_spin_ns = 0;
    double in_calls_ns = 0;
    bool other_thread_waits = false;
  };

  void note(const Reading& reading);

  // Of the recent time between polls, the share that was no work. All of it, until more is known.
  double share_of_naps() const;
  // Of the recent time outside calls, the share spent asleep while another thread waited in MPI.
  double share_behind_other_threads() const;
  // Of the latest time outside calls, the share for which it did not queue for a core.
  double share_unqueued() const { return unqueued_; }
  // How long it surely slept between the last two readings, and how long it queued.
  double asleep_ns() const { return asleep_ns_; }
  double queued_ns() const { return queued_ns_; }

 private:
  std::optional<Reading> last_;
  double unqueued_ = 1;
  double asleep_ns_ = 0;
  double queued_ns_ = 0;
  // Sums that fade.
  double between_polls_ns_ = 0;
  double idle_ns_ = 0;
  double outside_calls_ns_ = 0;
  double behind_others_ns_ = 0;
};

}  // namespace laggard::paths
