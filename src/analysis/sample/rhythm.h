// In ticks, spells of some ranks that recur at even intervals of time. No number of ticks is their
// period, since ticks grow and cut each spell elsewhere. A pure function.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

struct Rhythm {
  std::vector<uint32_t> planes;  // Those of its spells.
  uint64_t period = 0;           // In ticks of the mean length, from its first plane to its last.
};

// Of the time in `columns` by which the `ranks` are ahead of their `peers`.
std::optional<Rhythm> find_rhythm(const Replay& replay, std::span<const size_t> columns,
                                  std::span<const uint32_t> ranks, std::span<const uint32_t> peers);

}  // namespace laggard::analysis
