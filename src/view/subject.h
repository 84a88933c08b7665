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

// Then no figure of it is exact, and those of single steps are estimates.
inline bool is_sampled(const query::Trace& trace, Series series) {
  return series && trace.regions()[*series].is_sampled();
}

inline bool is_exact(const query::Trace& trace, Scope scope) {
  return scope == kAllRanks || query::lists_hold_every_rank(trace);
}

}  // namespace laggard::view
