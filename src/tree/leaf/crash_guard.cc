#include "tree/leaf/crash_guard.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>
#include <thread>
#include <utility>

#include "format/record.h"
#include "model/limits.h"
#include "net/standstill.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Rows that crash the encoder seldom come alone, and each death costs a failover.
constexpr uint64_t kStepsWaryAfterACrash = kMaxBlockWindows;
// A child that sleeps for so long is stuck on a lock that it inherited, which says nothing of the
// task.
constexpr auto kLongestSleep = 20s;
constexpr auto kBetweenLooks = 2ms;

// An empty folder, named like those of rings so that `laggard run` removes one that is left over.
std::filesystem::path mark_of(std::string_view place) {
  return fmt::format("/dev/shm/laggard-{:016x}",
                     format::checksum(fmt::format("{} {}", geteuid(), place)));
}

// Only the thread's own time counts, so that neither load nor a pause can end a task.
void do_within(std::chrono::milliseconds longest, int signal, const std::function<void()>& work) {
  sigevent alarm{};
  alarm.sigev_notify = SIGEV_SIGNAL;
  alarm.sigev_signo = signal;
  timer_t timer{};
  const bool has_timer = timer_create(CLOCK_THREAD_CPUTIME_ID, &alarm, &timer) == 0;
  const itimerspec limit{{}, {longest / 1s, longest % 1s / 1ns}};
  if (has_timer) timer_settime(timer, 0, &limit, nullptr);
  work();
  if (has_timer) timer_delete(timer);
}

std::chrono::nanoseconds time_taken_by(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

[[noreturn]] void rehearse(std::chrono::milliseconds longest, const std::function<void()>& work) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::ofstream("/proc/self/oom_score_adj") << 1000;  // If memory runs out, it is the one to go.
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  spdlog::set_level(spdlog::level::off);
  do_within(longest, SIGXCPU, work);
  _exit(0);
}

// The caller keeps the other tasks still, so only the loop is waited for.
pid_t start_rehearsal(std::chrono::milliseconds longest, const std::function<void()>& work) {
  const net::Standstill standstill(/*patience=*/0ms);
  const pid_t child = fork();
  if (child == 0) rehearse(longest, work);
  return child;
}

// The kernel counts one before it sends the signal, also at the limit of a control group.
uint64_t kills_for_memory(const std::filesystem::path& vmstat) {
  std::ifstream counts(vmstat);
  std::string name;
  for (uint64_t count = 0; counts >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

// As opposed to being killed from outside. A sanitizer exits with a status instead.
bool is_crash(int status, bool memory_ran_out) {
  if (!WIFSIGNALED(status)) return WEXITSTATUS(status) != 0;
  return WTERMSIG(status) == SIGKILL ? memory_ran_out : WTERMSIG(status) != SIGTERM;
}

}  // namespace

CrashGuard::CrashGuard(std::string_view place, std::chrono::milliseconds longest,
                       std::filesystem::path vmstat)
    : mark_(mark_of(place)), longest_(longest), vmstat_(std::move(vmstat)) {
  if (rmdir(mark_.c_str()) != 0) wary_below_ = 0;
}

CrashGuard::CrashGuard(NoMark /*tag*/, bool follows_a_crash)
    : longest_(kLongestTask), vmstat_(kVmstat) {
  if (!follows_a_crash) wary_below_ = 0;
}

void CrashGuard::perform(const std::function<void()>& work, uint64_t next_step) {
  count_tasks(1);
  if (is_wary_of(next_step) && crashes(work)) {
    spdlog::error("the encoder crashes on a block from step {}", next_step);
    const std::scoped_lock lock(mutex_);
    wary_below_ = next_step + kStepsWaryAfterACrash;
  } else {
    const std::shared_lock lock(working_);
    do_within(longest_, mark_.empty() ? SIGXCPU : SIGKILL, work);
  }
  count_tasks(-1);
}

bool CrashGuard::is_wary_of(uint64_t next_step) {
  const std::scoped_lock lock(mutex_);
  if (!wary_below_) wary_below_ = next_step + 1;
  return next_step < *wary_below_;
}

bool CrashGuard::crashes(const std::function<void()>& work) {
  std::unique_lock between_tasks(working_);
  const uint64_t kills_before = kills_for_memory(vmstat_);
  const pid_t child = start_rehearsal(longest_, work);
  between_tasks.unlock();
  if (child < 0) return false;
  std::chrono::nanoseconds taken{}, asleep{};
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    const std::chrono::nanoseconds before = std::exchange(taken, time_taken_by(child));
    asleep = taken > before && asleep <= kLongestSleep ? 0s : asleep + kBetweenLooks;
    if (asleep > kLongestSleep) kill(child, SIGKILL);
    std::this_thread::sleep_for(kBetweenLooks);
  }
  if (status == 0 || asleep > kLongestSleep) return false;
  const std::shared_lock lock(working_);  // Reading a file takes locks too.
  return is_crash(status, kills_for_memory(vmstat_) > kills_before);
}

void CrashGuard::count_tasks(int change) {
  if (mark_.empty()) return;
  const std::scoped_lock lock(mutex_);
  if (tasks_ == 0) mkdir(mark_.c_str(), S_IRWXU);
  tasks_ += change;
  if (tasks_ == 0) rmdir(mark_.c_str());
}

}  // namespace laggard::tree
