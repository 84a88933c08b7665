#include "paths/core_rounds.h"

#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <sstream>
#include <utility>

#include "paths/note.h"
#include "recorder/library/clock.h"

namespace laggard::paths {
namespace {

constexpr int64_t kTurnNs = 300'000;
// Idle time is read this often, and sooner at first.
constexpr int64_t kFirstReadingNs = 900'000'000;
constexpr int64_t kReadingNs = 5'000'000'000;
// Moves delay a look by little more than this, which is well within what counts as one beat.
constexpr int64_t kMostQueuedNs = 20'000'000;
constexpr int64_t kLookNs = 500'000'000;

int64_t now_ns() { return clock_ns(CLOCK_MONOTONIC); }

void move_to_next_of(const cpu_set_t& allowed) {
  int core = std::max(sched_getcpu(), 0);
  do {
    core = (core + 1) % CPU_SETSIZE;
  } while (!CPU_ISSET(core, &allowed));
  cpu_set_t next{};
  CPU_SET(core, &next);
  if (sched_setaffinity(0, sizeof next, &next) == 0) sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

// See proc_stat(5). A core that waits for a disk is idle too.
std::optional<int64_t> idle_ns_of(const cpu_set_t& cores, const std::string& stat) {
  int64_t ticks = 0;
  int found = 0;
  std::istringstream lines(stat.substr(stat.find('\n') + 1));
  for (std::string line; std::getline(lines, line);) {
    unsigned core = 0;
    int64_t idle = 0, waiting = 0;
    if (std::sscanf(line.c_str(), "cpu%u %*u %*u %*u %" SCNd64 " %" SCNd64, &core, &idle,
                    &waiting) != 3)
      break;
    if (!CPU_ISSET(core, &cores)) continue;
    ticks += idle + waiting;
    ++found;
  }
  if (found != CPU_COUNT(&cores)) return {};
  return ticks * (1'000'000'000 / sysconf(_SC_CLK_TCK));
}

bool CoreRounds::needs_idle_time(int64_t now_ns) const { return now_ns >= idle_due_ns_; }

void CoreRounds::note_idle_time(std::optional<int64_t> idle_ns, int64_t now_ns) {
  are_all_busy_ = idle_ns && idle_ns_ && 2 * (*idle_ns - *idle_ns_) < now_ns - idle_read_ns_;
  idle_due_ns_ = now_ns + (idle_read_ns_ == 0 ? kFirstReadingNs : kReadingNs);
  idle_ns_ = idle_ns;
  idle_read_ns_ = now_ns;
}

bool CoreRounds::may_move(int64_t now_ns) const {
  return are_all_busy_ && (queued_ns_ < kMostQueuedNs || now_ns - first_move_ns_ >= kLookNs);
}

bool CoreRounds::ends_turn(int64_t ran_ns) {
  if (ran_ns - turn_began_ns_ < kTurnNs) return false;
  turn_began_ns_ = ran_ns;
  return true;
}

void CoreRounds::note_move(int64_t begin_ns, int64_t end_ns) {
  if (begin_ns - first_move_ns_ >= kLookNs) {
    first_move_ns_ = begin_ns;
    queued_ns_ = 0;
  }
  queued_ns_ += end_ns - begin_ns;
}

void take_turns_on_cores() {
  thread_local CoreRounds rounds;
  const int64_t begin_ns = now_ns();
  const bool reads = rounds.needs_idle_time(begin_ns);
  // The thread's own clock takes a system call, and runs no faster than this one.
  thread_local int64_t asked_ns = 0;
  if (!reads && begin_ns - asked_ns < kTurnNs / 3) return;
  asked_ns = begin_ns;
  if (!reads && !(rounds.may_move(begin_ns) && rounds.ends_turn(clock_ns(CLOCK_THREAD_CPUTIME_ID))))
    return;
  cpu_set_t allowed{};
  const bool has_choice =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 && CPU_COUNT(&allowed) > 1;
  if (reads) {
    rounds.note_idle_time(has_choice ? idle_ns_of(allowed, read_note("/proc/stat")) : std::nullopt,
                          begin_ns);
  } else if (has_choice) {
    move_to_next_of(allowed);
    rounds.note_move(begin_ns, now_ns());
  }
}

}  // namespace laggard::paths
