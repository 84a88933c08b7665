// Keeps the job's notes open on the coordinator's own host, and starts a successor from them.
// Main thread only.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "launch/host/host.h"
#include "launch/process/lifeline.h"
#include "launch/process/process.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

class CoordinatorReviver {
 public:
  // It takes hold of the notes at once, since they go with the last process that has them.
  // Successors write to `log`.
  CoordinatorReviver(HostOptions options, std::filesystem::path log);

  // `process` is the coordinator's number on whichever host it is, or zero. A successor is started
  // if one `is_wanted`, and no coordinator is alive.
  void tend(int64_t process, bool is_wanted);

 private:
  void open_notes(int64_t process);
  std::filesystem::path notes_path() const;

  const HostOptions options_;
  const std::filesystem::path log_;
  int64_t tried_ = 0;
  std::optional<Descriptor> notes_;
  std::optional<Lifeline> lifeline_;  // With the notes.
  std::optional<Process> successor_;
  std::chrono::steady_clock::time_point next_start_;
};

}  // namespace laggard::launch
