// What a trace knows of its processes besides their values. Plain data; lists of ranks rise.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/life.h"
#include "model/range.h"

namespace laggard {

// Ranks that do the same job, and so can be compared with each other.
struct Group {
  std::string name;
  std::vector<RankRange> ranks;

  bool operator==(const Group&) const = default;
};

// One process's calls of one region, since it started.
struct RegionCalls {
  uint64_t count = 0;
  int64_t shortest_ns = 0;
};

// Ranks that have no row from `step` on, and are absent there.
struct Departure {
  std::vector<RankRange> ranks;
  uint64_t step = 0;
  ProcessState how = ProcessState::kFinished;
  uint64_t lost_steps = 0;  // If the block that told of it is lost, it may be this much earlier.
  // Their host was lost, and `step` is reckoned from their pace. They may have recorded later
  // steps.
  bool is_reckoned = false;

  bool broke_off() const { return laggard::broke_off(how); }
  bool operator==(const Departure&) const = default;
};

// An interval in which ranks could not run. The times are each rank's, on average, over all the
// steps.
struct Interference {
  std::vector<RankRange> ranks;
  StepRange steps;
  int64_t off_core_ns = 0;  // Ready to run, but without a core: the most of any of its threads.
  int64_t stopped_ns = 0;   // Stopped by a signal or a debugger.

  bool operator==(const Interference&) const = default;
};

inline constexpr std::string_view kMpiFinalize = "MPI_Finalize";

// Ranks that were in one region, and in one state, at some moment.
struct Whereabouts {
  enum class State : uint8_t { kRunning, kStopped, kDead, kFinished, kEnded };

  std::vector<RankRange> ranks;  // Only the lowest, if they are widely scattered.
  uint32_t count = 0;
  State state = State::kRunning;
  std::string region{};  // The innermost that was open. Empty if none was.
  bool wait = false;
  int64_t shortest_ms = 0;  // How long they had been there.
  int64_t longest_ms = 0;
  bool is_sampled = false;  // The region is a function that samples have named.
  // When the last of them finished, or the first died, on a clock that all ranks share. Zero if
  // that is not known.
  int64_t ended_ms = 0;

  // As in model/life.h.
  bool broke_off() const { return state == State::kDead || state == State::kEnded; }
  bool operator==(const Whereabouts&) const = default;
};

}  // namespace laggard
