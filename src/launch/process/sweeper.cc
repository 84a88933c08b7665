#include "launch/process/sweeper.h"

#include <unistd.h>

#include <chrono>
#include <thread>

#include "launch/process/signals.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

// Helpers die with their parent, but a write of theirs may still be under way.
constexpr int kTries = 10;
constexpr std::chrono::milliseconds kBetweenTries(200);

void sweep_after(pid_t parent, const std::filesystem::path& folder) {
  block_all_signals();  // A batch system signals every process of a job.
  wait_for_death_of_parent(parent);
  for (int tries = 0; tries < kTries; ++tries) {
    std::error_code in_use;
    if (std::filesystem::remove_all(folder, in_use) == 0) return;
    std::this_thread::sleep_for(kBetweenTries);
  }
}

}  // namespace

Sweeper::Sweeper(const std::filesystem::path& folder) {
  const pid_t parent = getpid();
  try {
    process_.emplace(Process::fork_detached([&] { sweep_after(parent, folder); }));
  } catch (const Error&) {  // The host is out of processes, which must not cost the trace.
    process_.reset();
  }
}

}  // namespace laggard::launch
