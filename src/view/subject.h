// What the viewer's figures are about. Plain values.
#pragma once

#include <cstddef>
#include <optional>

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

}  // namespace laggard::view
