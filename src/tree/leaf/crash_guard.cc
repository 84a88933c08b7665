#include "tree/leaf/crash_guard.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "format/record.h"
#include "model/limits.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Rows that crash the encoder seldom come alone, and each death costs a failover.
constexpr uint64_t kStepsWaryAfterACrash = uint64_t{4} * kBlockSteps;
// A child that takes longer is stuck on a lock that it inherited, which says nothing of the task.
constexpr auto kLongestRehearsal = 20s;
constexpr auto kBetweenLooks = 2ms;

// An empty folder, named like those of rings so that `laggard run` removes one that is left over.
std::filesystem::path mark_of(std::string_view place) {
  return fmt::format("/dev/shm/laggard-{:016x}",
                     format::checksum(fmt::format("{} {}", geteuid(), place)));
}

[[noreturn]] void rehearse(const std::function<void()>& work) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  spdlog::set_level(spdlog::level::off);
  work();
  _exit(0);
}

// As opposed to being killed. A sanitizer exits with a status instead.
bool is_crash(int status) {
  return WIFSIGNALED(status) ? WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM
                             : WEXITSTATUS(status) != 0;
}

}  // namespace

CrashGuard::CrashGuard(std::string_view place) : mark_(mark_of(place)) {
  if (rmdir(mark_.c_str()) != 0) wary_below_ = 0;
}

void CrashGuard::perform(const std::function<void()>& work, uint64_t next_step) {
  count_tasks(1);
  if (is_wary_of(next_step) && crashes(work)) {
    spdlog::error("the encoder crashes on a block from step {}", next_step);
    const std::scoped_lock lock(mutex_);
    wary_below_ = next_step + kStepsWaryAfterACrash;
  } else {
    const std::shared_lock lock(working_);
    work();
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
  const pid_t child = fork();
  if (child == 0) rehearse(work);
  between_tasks.unlock();
  if (child < 0) return false;
  const auto deadline = std::chrono::steady_clock::now() + kLongestRehearsal;
  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() > deadline) kill(child, SIGKILL);
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return is_crash(status);
}

void CrashGuard::count_tasks(int change) {
  const std::scoped_lock lock(mutex_);
  if (tasks_ == 0) mkdir(mark_.c_str(), S_IRWXU);
  tasks_ += change;
  if (tasks_ == 0) rmdir(mark_.c_str());
}

}  // namespace laggard::tree
