// How and when the life of one process ended. Its agent
// reads this from the ring, and tells the tile's leaf. Needs no library, so the recorder can
// include it. Plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace laggard {

// Silence proves no end, so a process whose rows were put aside while it ran stays kRunning.
enum class ProcessState : uint8_t {
  kRunning,
  kFinished,  // It told its recorder so, or exited with 0.
  kDied,      // Its status says that it failed: another number, or a signal.
  kEnded,     // It is gone, and nobody learnt its status.
};

inline constexpr ProcessState kWaysToEnd[] = {ProcessState::kFinished, ProcessState::kDied,
                                              ProcessState::kEnded};

// Whether it has ended, and may have done so in the middle of a step.
constexpr bool broke_off(ProcessState state) {
  return state == ProcessState::kDied || state == ProcessState::kEnded;
}

struct LifeEnd {
  // The mark at which it ended, which holds under any schedule.
  uint64_t own_steps = 0;
  std::optional<int64_t> ns{};  // On the run's clock, if its ring has that.

  int64_t lived_ns = 0;  // From the ring's opening to the last sign of life.
  // It may have lived so much longer, if nobody saw it die. Empty if that has no known bound.
  std::optional<int64_t> doubt_ns = 0;
  // The tail: its time after its last row under the present schedule, which is in no step. By place
  // in its table of regions, and empty if there is none.
  std::vector<int64_t> tail_ns{};
  bool lost_tail = false;  // The start of it is not in there: see AfterStep for where that is kept.
  // It finished by calling that, and may be blocked there until all others call it too.
  bool in_mpi_finalize = false;

  bool operator==(const LifeEnd&) const = default;
};

}  // namespace laggard
