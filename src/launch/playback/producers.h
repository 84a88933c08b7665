// The processes that play a source's ranks. They are forks of this one, so they share the source.
// Main thread only.
#pragma once

#include <boost/interprocess/mapped_region.hpp>
#include <chrono>
#include <optional>
#include <vector>

#include "launch/process/process.h"
#include "simulate/producer.h"

namespace laggard::launch {

class Producers {
 public:
  enum class State { kPlaying, kFinished, kFailed };

  // Without a `start`, a paced run starts once all their rings exist.
  Producers(const Source& source, RankRange ranks, const simulate::Production& production,
            std::optional<simulate::StartTime> start, Priority priority);

  State poll();
  // Their ranks read as processes that died. It lets them make their rings first, because the root
  // knows nothing of a rank without one.
  void interrupt();
  // Of those that have finished.
  std::chrono::nanoseconds worst_lateness() const;

 private:
  struct Shared;
  Shared& shared() const;
  void kill();
  simulate::StartTime wait_for_all() const;

  boost::interprocess::mapped_region memory_;
  std::vector<Process> processes_;
  State state_ = State::kPlaying;
};

}  // namespace laggard::launch
