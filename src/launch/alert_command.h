// Runs the user's command for each alert, in `sh` and with the alert as its input. It never waits
// for one, so a command that fails or hangs costs the trace nothing. Main thread only.
#pragma once

#include <chrono>
#include <deque>
#include <list>
#include <string>

#include "launch/process/memory_file.h"
#include "launch/process/process.h"

namespace laggard::launch {

class AlertCommand {
 public:
  // It does nothing if `command` is empty. `file_mask` is the user's umask.
  AlertCommand(std::string command, mode_t file_mask)
      : command_(std::move(command)), file_mask_(file_mask) {}

  void add(const std::string& json);
  // Call it when a child has ended, and now and then.
  void tend() { advance(/*is_last_chance=*/false); }
  // Starts those that wait. They outlive this process.
  void finish() { advance(/*is_last_chance=*/true); }

 private:
  struct Running {
    explicit Running(const std::function<void()>& work)
        : process(Process::fork_detached(work, /*messages=*/-1, output.path())) {}

    MemoryFile output;
    Process process;
  };

  void advance(bool is_last_chance);

  const std::string command_;
  const mode_t file_mask_;
  std::deque<std::string> waiting_;
  std::list<Running> running_;
  std::chrono::steady_clock::time_point started_at_;
};

}  // namespace laggard::launch
