#include "paths/thread_watch.h"

#include <fmt/format.h>

#include <utility>

#include "paths/note.h"

namespace laggard::paths {
namespace {

constexpr double kLeastWaitNs = 1e6;

}  // namespace

ThreadWatch::ThreadWatch(const PathFile& file, const VisitLog& log, int pid, int thread)
    : file_(file), log_(log), folder_(fmt::format("/proc/{}/task/{}", pid, thread)) {}

void ThreadWatch::look_at_others() {
  const int64_t ticks = file_.other_threads.ticks_since(others_reading_, log_.now_ticks());
  const double ns = static_cast<double>(ticks) * file_.ns_per_tick;
  others_waited_ns_ = ns > kLeastWaitNs ? ns : 0;
}

// A process that has finished has left its own last count.
std::optional<ThreadWatch::Behind> ThreadWatch::read_counts(double ended_calls_ns) {
  std::optional<ThreadTimes> counts = times_.read();
  int64_t until_ns = log_.now_ns();
  if (const int64_t ran_ns = file_.ran_until_ns; ran_ns != 0) {
    counts = {ran_ns, counts.value_or(counts_).runnable_ns};
    until_ns = log_.present().begin_ns;
  }
  if (!counts || until_ns <= counted_ns_) return {};
  counts->running_ns -= file_.ran_before_ns;
  const double in_calls_ns =
      ended_calls_ns + (log_.purpose().activity == Activity::kCall ? log_.present().ns() : 0);
  idleness_.note({static_cast<double>(until_ns - file_.opened_ns), *counts, in_calls_ns});

  const int64_t from_ns = std::exchange(counted_ns_, until_ns);
  const ThreadTimes before = std::exchange(counts_, *counts);
  const auto wall_ns = static_cast<double>(until_ns - from_ns);
  const auto awake_ns = static_cast<double>(counts->running_ns - before.running_ns +
                                            counts->runnable_ns - before.runnable_ns);
  const double share = other_threads_.share_behind(
      {wall_ns, wall_ns - (in_calls_ns - std::exchange(in_calls_ns_, in_calls_ns)),
       wall_ns - awake_ns, others_waited_ns_});
  if (share * wall_ns < kLeastWaitNs) return {};
  return Behind{from_ns, until_ns, share, other_threads_.open_ns()};
}

// See proc_pid_stat(5). The state follows the name, which may hold anything.
void ThreadWatch::peek() {
  if (!file_.other_threads.is_running()) return;
  const bool is_in_call = file_.now.purpose.load().activity == Activity::kCall;
  const std::string stat = read_note(folder_ / "stat");
  const size_t state = stat.rfind(')') + 2;
  if (state < stat.size() && file_.other_threads.is_running())
    other_threads_.note_peek(!is_in_call && (stat[state] == 'S' || stat[state] == 'D'));
}

}  // namespace laggard::paths
