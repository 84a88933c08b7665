// Finds how long the recording thread slept while another one waited in MPI and none worked, and
// when. These times are measured. Where they leave the overlap open, looks at all threads at once
// settle it. Plain arithmetic.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace laggard::paths {

class OtherThreads {
 public:
  // A part of an interval.
  struct Slot {
    double ns = 0;
    double others_waited_ns = 0;
    double least_asleep_ns = 0;  // The recording thread's, like the next two.
    double least_awake_ns = 0;
    std::optional<uint16_t> region{};  // Of the ring, if one was seen open then.
    bool has_answer = false;           // Another thread's wait came to its end.
  };
  // The time between two readings.
  struct Interval {
    double wall_ns = 0;
    double outside_calls_ns = 0;  // The recording thread's, like the next.
    double asleep_ns = 0;
    std::vector<Slot> slots{};
    double pool_ns = 0;  // For which threads that never call MPI were awake, all added up.
  };

  // How much of each slot was such.
  std::vector<double> behind_ns(const Interval& interval);

  // How far apart the bounds of their sum lay.
  double open_ns() const { return open_ns_; }

  bool needs_peeks() const { return needs_peeks_; }
  // At a moment when another thread waited.
  void note_peek(bool none_worked);

  // Of the recording thread or of the pool, which was or was not waiting for its team.
  void note_sample(const Slot& slot, bool was_idle) { own_.note(slot, was_idle); }
  void note_pools_sample(const Slot& slot, bool was_idle) { pools_.note(slot, was_idle); }
  // Whether the pool is awake only to spin while another waits.
  bool pool_spins() const { return pools_.show_spin(); }
  // Whether the recording thread spins in OpenMP's library while another waits. That is then as
  // good as sleep.
  bool spins() const { return own_.show_spin(); }
  // Makes it so, and returns how long it was.
  double take_spin_for_sleep(std::vector<Slot>& slots) const;
  // Whether there have been enough samples to show such a spin, and they do not.
  bool works_through_some() const;

 private:
  // Sums that fade.
  struct IdleSamples {
    double came = 0;
    double due = 0;  // If the thread always spun then.

    void note(const Slot& slot, bool was_idle);
    bool show_spin() const;
  };

  double open_ns_ = 0;
  bool needs_peeks_ = false;
  // Sums that fade.
  double peeks_ = 0;
  double peeks_asleep_ = 0;
  IdleSamples own_;
  IdleSamples pools_;
};

// The stopwatch ran for `waited_ns` from slot `first` to `last`, and changed only in that last one.
// So the others are full or empty, but for a nap, which is counted when it has ended.
// Of changes in slot 0 nothing is known.
void spread_wait(double waited_ns, size_t first, size_t last,
                 std::vector<OtherThreads::Slot>& slots);

// A sleep is for another thread's wait only if it lasts until that is answered. Otherwise a thread
// that only keeps MPI moving would turn all input and output into waiting. `may_be_answered` is of
// the sleep that goes on.
void forget_unanswered(bool may_be_answered, std::vector<OtherThreads::Slot>& slots);

// Whether the sleeps that held an answer mostly ended with it, so that they were for no pool of
// threads. Empty if none has ended.
std::optional<bool> wakes_at_answers(const std::vector<OtherThreads::Slot>& slots);

// A sleeping thread stays in its region, so that of a slot holds back to where the sleep began.
void extend_regions(std::vector<OtherThreads::Slot>& slots);

}  // namespace laggard::paths
