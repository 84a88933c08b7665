// Which counts a block has. The ranks' own are matched by name. Pure functions.
#pragma once

#include <span>

#include "tree/census/region_census.h"

namespace laggard::tree {

// Lists them by rank, and within a rank in the order in which it named them. It leaves zeros in
// their places in `totals`, so that nobody takes them for time.
void take_counts(const TileView& tile, std::span<RankTotals> totals, wire::Census& census);
// `higher` is of later ranks.
void join_counts(wire::Census& into, const wire::Census& higher);
// From the census of all ranks, those whose sum in some rank's tick passed the limit.
void drop_counts_past_limit(wire::Census& census);
// Writes their names, from the census of all ranks.
void describe_counts(const wire::Census& census, format::Block& block);

}  // namespace laggard::tree
