#include "launch/host/coordinator_reviver.h"

#include <fcntl.h>
#include <sys/file.h>

#include <utility>

#include "launch/launch_notes.h"
#include "launch/process/console.h"
#include "launch/protocol/timing.h"
#include "model/error.h"

namespace laggard::launch {

CoordinatorReviver::CoordinatorReviver(HostOptions options, std::filesystem::path log)
    : options_(std::move(options)), log_(std::move(log)) {
  tend(options_.coordinators_process, /*is_wanted=*/false);
}

std::filesystem::path CoordinatorReviver::notes_path() const {
  return fmt::format("/proc/self/fd/{}", notes_->get());
}

// On any other host that number is a stranger's, or nobody's.
void CoordinatorReviver::open_notes(int64_t process) {
  const std::filesystem::path output = fmt::format("/proc/{}/fd/1", process);
  std::error_code elsewhere;
  if (!read_symlink(output, elsewhere).string().starts_with("/memfd:laggard")) return;
  const bool is_open = notes_.emplace(open(output.c_str(), O_RDONLY | O_CLOEXEC)).is_open();
  const wire::Job job = is_open ? LaunchNotes(notes_path()).job() : wire::Job();
  if (job.address() != options_.coordinator) return notes_.reset();
  lifeline_.emplace(job.lifeline());
}

void CoordinatorReviver::tend(int64_t process, bool is_wanted) {
  try {
    if (!notes_ && process != std::exchange(tried_, process)) open_notes(process);
    if (successor_ && successor_->poll()) successor_.reset();
    const auto now = std::chrono::steady_clock::now();
    // A coordinator that is only paused still holds the lock.
    if (!is_wanted || !notes_ || successor_ || now < next_start_ ||
        flock(notes_->get(), LOCK_EX | LOCK_NB) != 0) {
      return;
    }
    flock(notes_->get(), LOCK_UN);
    next_start_ = now + kVacancy;
    successor_.emplace(Process::start_detached(join(host_command(options_), {"--coordinate"}),
                                               notes_path(), log_));
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

}  // namespace laggard::launch
