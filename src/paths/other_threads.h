// Finds how long the recording thread slept while another one waited in MPI. Both times are
// measured. Where they leave the overlap open, looks at both threads at once settle it. Plain
// arithmetic.
#pragma once

namespace laggard::paths {

class OtherThreads {
 public:
  // Of the time between two readings.
  struct Interval {
    double wall_ns = 0;
    double outside_calls_ns = 0;  // The recording thread's, like the next.
    double asleep_ns = 0;
    double others_waited_ns = 0;
  };

  // The share of its time outside calls that was such.
  double share_behind(const Interval& interval);

  // How far apart the bounds of that time lay.
  double open_ns() const { return open_ns_; }

  bool needs_peeks() const { return needs_peeks_; }
  // At a moment when another thread waited.
  void note_peek(bool slept_outside_calls);

 private:
  double open_ns_ = 0;
  bool needs_peeks_ = false;
  // Sums that fade.
  double peeks_ = 0;
  double peeks_asleep_ = 0;
};

}  // namespace laggard::paths
