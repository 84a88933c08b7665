// Books the time of each MPI call, and of the work before it, under its call path. It waits for no
// lock, allocates nothing, and makes no system call but OwnStack's. The recording thread only.
#pragma once

#include "meter_table.h"
#include "site_table.h"

namespace laggard::mpi {

// kSync is a poll that does not say whether it found anything.
enum class CallKind : uint8_t { kPoll, kSync, kOneSided, kOther };

struct Call {
  uint8_t number;  // Its place in kCallNames.
  CallKind kind;
  paths::Registers caller;

  bool is_poll() const { return kind == CallKind::kPoll || kind == CallKind::kSync; }
};

class CallTimer {
 public:
  // Unless it `times_work`, work counts only inside the program's own regions.
  CallTimer(const OwnPathFile& file, bool times_work);

  const OwnStack& stack() const { return stack_; }

  // If leave() does not follow, the call was given up at once, and the time since is work.
  void enter(const Call& call);
  void leave(bool polled_in_vain);

  // A loop that only polls makes millions of calls a second, and reading the clock would double its
  // time. So most of its calls go untimed. If one finds something, time it late, and as empty.
  bool skip_poll() {
    if (polls_to_skip_ == 0) return false;
    --polls_to_skip_;
    return true;
  }

  // Books the work since the last call, which no later call will name.
  void finish(const paths::Registers& caller);

 private:
  int forget_call(int64_t now, int innermost);
  bool ends_spin(const Call& call, int64_t now);
  void begin_call(const Call& call, int64_t now);
  void book_work(paths::Purpose purpose, const paths::Registers& caller, int64_t now);
  void log_visit(int16_t meter, int64_t ticks, int64_t now);
  void switch_to(paths::Purpose purpose, int16_t meter, int64_t now);

  paths::PathFile& file_;
  const bool times_work_;
  const TickRate rate_;
  const int64_t spin_gap_ticks_;
  const int64_t spin_pause_ticks_;
  const int64_t logged_visit_ticks_;

  int64_t changed_at_ = 0;
  int past_region_ = -1;  // Gets the time up to the next change.
  int begun_region_ = -1;
  uint16_t site_ = paths::kNoSite;
  int16_t within_ = paths::kNoRegion;
  MeterTable::Bid* call_bid_ = nullptr;
  bool is_in_call_ = false;
  bool was_one_sided_ = false;
  uint64_t sync_pc_ = 0;  // Of the last call, if that was a kSync.

  bool polled_in_vain_ = false;
  int64_t poll_ticks_ = 0;  // How long the last timed call took.
  int64_t spun_until_ = 0;
  uint32_t skip_length_ = 0;  // Of the latest spin.
  uint32_t skips_given_ = 0;  // After the last timed call.
  uint32_t polls_to_skip_ = 0;

  OwnStack stack_;
  SiteTable sites_;
  MeterTable meters_;
  // The meter of the work that last followed each site, by whether it had polled in vain: a guess
  // at the work that is under way.
  int16_t meter_after_[2][paths::kMaxSites];
};

}  // namespace laggard::mpi
