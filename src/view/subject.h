// What the viewer's figures are about. Plain values.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <span>

#include "query/figures.h"

namespace laggard::view {

// What is pictured: one of the trace's columns, or total work.
using Series = std::optional<size_t>;
inline constexpr Series kTotalWork = std::nullopt;

// Whom the figures are of: a place in the trace's groups, or all ranks.
using Scope = std::optional<size_t>;
inline constexpr Scope kAllRanks = std::nullopt;

inline bool is_exact(const query::Trace& trace, Scope scope) {
  return scope == kAllRanks || query::lists_hold_every_rank(trace);
}

// How many ranks a step's means are over. As in the report, those that have left do not count.
inline uint32_t running_ranks(const query::Trace& trace, Scope scope, uint64_t step) {
  const RankRange all{0, trace.ranks()};
  const std::span members = scope ? std::span(trace.groups()[*scope].ranks) : std::span(&all, 1);
  int64_t running = 0;
  for (const RankRange some : members) running += some.count;
  for (const Departure& departure : trace.departures()) {
    if (departure.step > step) break;
    for (const RankRange left : departure.ranks) {
      for (const RankRange some : members) running -= left.within(some).count;
    }
  }
  return static_cast<uint32_t>(std::max<int64_t>(running, 1));
}

}  // namespace laggard::view
