// A thread other than the recording one has no regions. It only adds its waiting to the path file's
// sum, which the agent sets against the recording thread's sleep. That thread only.
#pragma once

#include "path_file.h"
#include "paths/polling_loop.h"

namespace laggard::mpi {

class OtherThread {
 public:
  void enter(const OwnPathFile& file, const paths::Call& call) {
    if (!std::exchange(has_called_, true)) loop_ = paths::PollingLoop(file.rate());
    const int64_t now = file.ticks();
    begin_waiting(file, now - loop_.begin_call(call, now));
  }

  void leave(const OwnPathFile& file, bool polled_in_vain) {
    if (!is_waiting_) return;
    const int64_t now = file.ticks();
    loop_.end_call(polled_in_vain, now);
    end_waiting(file, now);
  }

  bool begin_nap(const OwnPathFile& file, paths::Nap nap, uint64_t pc) {
    if (is_waiting_ || !loop_.may_nap()) return false;
    const int64_t now = file.ticks();
    if (!loop_.may_be_nap(nap, now)) return false;
    if (const std::optional<int64_t> idle = loop_.begin_nap(nap, pc, now))
      begin_waiting(file, now - *idle);
    return true;
  }

  void end_nap(const OwnPathFile& file, bool has_slept) {
    const int64_t now = file.ticks();
    loop_.end_nap(has_slept, now);
    end_waiting(file, now);
  }

 private:
  void begin_waiting(const OwnPathFile& file, int64_t ticks) {
    if (!std::exchange(is_waiting_, true)) file.contents().other_threads.begin(ticks);
  }
  void end_waiting(const OwnPathFile& file, int64_t ticks) {
    if (std::exchange(is_waiting_, false)) file.contents().other_threads.end(ticks);
  }

  paths::PollingLoop loop_;
  bool has_called_ = false;
  bool is_waiting_ = false;
};

}  // namespace laggard::mpi
