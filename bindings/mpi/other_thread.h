// A thread other than the recording one has no regions. It only adds its waiting to the path file's
// sum, which the agent sets against the recording thread's sleep. That thread only.
#pragma once

#include <pthread.h>

#include <numeric>

#include "laggard/tool.h"
#include "path_file.h"
#include "paths/polling_loop.h"
#include "poll_gates.h"

namespace laggard::mpi {

class OtherThread {
 public:
  void enter(const OwnPathFile& file, const paths::Call& call) {
    if (!is_of_use(file)) return;
    if (!std::exchange(has_called_, true)) introduce(file);
    const int64_t now = file.ticks();
    if (!loop_.may_nap()) wait_began_at_ = now;
    int64_t idle = loop_.begin_call(call, now);
    if (loop_.has_paused() && is_like_lost_core(now - left_at_, now)) [[unlikely]] {
      idle = now - left_at_;
      file.contents().others_unsure_ticks += idle;
    }
    begin_waiting(file, now - idle, now);
    entered_at_ = now;
  }

  void leave(const OwnPathFile& file, bool polled_in_vain) {
    if (!is_waiting_) return;
    const int64_t now = file.ticks();
    loop_.end_call(polled_in_vain, now);
    end_waiting(file, now, /*is_answered=*/!polled_in_vain);
    left_at_ = now;
    if (polled_in_vain) {
      if (now - entered_at_ > shortest_wait_) note_lost_core(now - entered_at_, now);
    } else if (now - wait_began_at_ > shortest_wait_) {
      answered_slot_ = now >> paths::Mark::kSlotBits;
      file.contents().answered_ticks[innermost_in_ring() % paths::Mark::kRegions].store(
          now, std::memory_order_relaxed);
    }
  }

  bool begin_nap(const OwnPathFile& file, paths::Nap nap, uint64_t pc) {
    if (is_waiting_ || !loop_.may_nap() || !is_of_use(file)) return false;
    const int64_t now = file.ticks();
    if (!loop_.may_be_nap(nap, now)) return false;
    const std::optional<int64_t> idle = loop_.begin_nap(nap, pc, now);
    has_counted_nap_ = idle.has_value();
    if (idle) begin_waiting(file, now - *idle, now);
    return true;
  }

  void end_nap(const OwnPathFile& file, bool has_slept) {
    const int64_t now = file.ticks();
    const bool was_waiting = loop_.end_nap(has_slept, now);
    end_waiting(file, now, /*is_answered=*/false);
    // The stopwatch cannot give the nap back, so it must not count again.
    if (!was_waiting && has_counted_nap_) loop_.forget_naps(now);
  }

 private:
  // Nobody sleeps for a call that only starts communication.
  static constexpr int64_t kShortestWaitNs = 100'000;
  // A loss of the core speaks for pauses of up to so many times its length, and for the second of
  // these times its length.
  static constexpr int64_t kLongestOfPauses = 4;
  static constexpr int64_t kMemoryOfPauses = 64;

  // The agent has no record of this thread's switches. But a spin that loses its core between its
  // polls does so inside them too. Such pauses count as waiting, and in that time's stated error.
  void note_lost_core(int64_t ticks, int64_t now) {
    lost_ticks_ =
        is_like_lost_core(0, now) ? std::max(ticks, std::midpoint(ticks, lost_ticks_)) : ticks;
    lost_at_ = now;
  }
  bool is_like_lost_core(int64_t ticks, int64_t now) const {
    return ticks <= kLongestOfPauses * lost_ticks_ &&
           now - lost_at_ <= kMemoryOfPauses * lost_ticks_;
  }

  // The agent watches the thread that started MPI, whose sleep says nothing of another's regions.
  static bool is_of_use(const OwnPathFile& file) {
    const int thread = laggard_thread();
    return thread == 0 || thread == file.contents().thread;
  }

  // A thread's clock has its number in it, and gettid is a system call. See clock_getcpuclockid(3).
  void introduce(const OwnPathFile& file) {
    loop_ = paths::PollingLoop(file.rate());
    shortest_wait_ = file.rate().to_ticks(kShortestWaitNs);
    clockid_t clock = 0;
    if (pthread_getcpuclockid(pthread_self(), &clock) != 0) return;
    paths::PathFile& contents = file.contents();
    contents.callers[contents.callers_seen++ % std::size(contents.callers)] = ~clock >> 3;
    close_gates();
  }

  void begin_waiting(const OwnPathFile& file, int64_t ticks, int64_t now) {
    if (std::exchange(is_waiting_, true)) return;
    file.contents().other_threads.begin(ticks);
    mark(file, now, /*is_answered=*/false);
  }
  void end_waiting(const OwnPathFile& file, int64_t ticks, bool is_answered) {
    if (!std::exchange(is_waiting_, false)) return;
    file.contents().other_threads.end(ticks);
    mark(file, ticks, is_answered);
  }

  // A recording thread that has regions of its own may never make a call, and so have no meter.
  void mark(const OwnPathFile& file, int64_t now, bool is_answered) {
    uint16_t region = innermost_in_ring();
    paths::PathFile& contents = file.contents();
    if (!has_signpost_)
      has_signpost_ = contents.meters_used > 0 || file.try_region(paths::kSignpost, true) >= 0;
    const int64_t slot = now >> paths::Mark::kSlotBits;
    std::atomic<paths::Mark>& place = contents.marks[slot % paths::Mark::kSlots];
    const paths::Mark old = place.load(std::memory_order_relaxed);
    // A sleep that ended with the wait lay in the region of that moment.
    if (slot == answered_slot_ && old.is_of(slot)) region = old.region;
    is_answered |= old.is_of(slot) && old.has_answer;
    place.store(paths::Mark::of(slot, contents.other_threads.ticks_at(paths::Mark::end_of(slot)),
                                region, is_answered),
                std::memory_order_relaxed);
  }

  paths::PollingLoop loop_;
  int64_t wait_began_at_ = 0;  // With the first of several polls.
  int64_t answered_slot_ = 0;
  int64_t shortest_wait_ = 0;
  int64_t entered_at_ = 0;  // These two are of the last call.
  int64_t left_at_ = 0;
  int64_t lost_ticks_ = 0;  // These two are of the latest losses of the core inside polls.
  int64_t lost_at_ = 0;
  bool has_called_ = false;
  bool is_waiting_ = false;
  bool has_counted_nap_ = false;
  bool has_signpost_ = false;
};

}  // namespace laggard::mpi
