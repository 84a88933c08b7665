// On the heir's host: it watches the job's lifeline, and once no coordinator can ever come again,
// keeps a stand-in for it running. See journal/stand-in-coordinator.md. Main thread only.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "launch/host/host.h"
#include "launch/process/lifeline.h"
#include "launch/process/process.h"
#include "launch/protocol/host_node.h"

namespace laggard::launch {

class StandInKeeper {
 public:
  // Stand-ins write to `log`.
  StandInKeeper(HostOptions options, std::filesystem::path log);

  // Call it on every tick, on any host.
  void tend(HostNode& node);

 private:
  void start(const wire::Job& job);

  const HostOptions options_;
  const std::filesystem::path log_;
  std::optional<LifelineWatch> lifeline_;
  std::optional<Process> stand_in_;
  std::chrono::steady_clock::time_point next_start_;
};

}  // namespace laggard::launch
