// Plays a range of a source's ranks through the real recorder, on the calling thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>

#include "import/source.h"

namespace laggard::simulate {

// Each ring is a memory mapping, and Linux allows a process 65,530 of those.
inline constexpr uint32_t kMaxProducerRanks = 16384;

struct Production {
  // If zero, ranks go as fast as their rings have room. Otherwise they never wait, like a real
  // application, and end step n in rank order between n and n + 1 periods after the start.
  double steps_per_second = 0;
  uint64_t ring_bytes = 0;
  std::function<std::filesystem::path(uint32_t rank)> ring_folder;

  bool patient() const { return steps_per_second == 0; }
};

using StartTime = std::chrono::system_clock::time_point;

// Calls `agree_on_start` once the rings exist.
// Returns the most by which a paced row was late. Throws Error if a ring cannot be made.
std::chrono::nanoseconds produce(const Source& source, RankRange ranks,
                                 const Production& production,
                                 const std::function<StartTime()>& agree_on_start);

}  // namespace laggard::simulate
