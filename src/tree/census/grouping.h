// Sorts ranks into groups that do the same job: by the name that the program gave, else by
// executable, else by what they do. Ranks that are split are no longer compared with each other,
// so a doubt keeps them together. Pure functions.
#pragma once

#include <span>

#include "tree/census/region_census.h"

namespace laggard::tree {

// Of the ranks that have a part in the tile's steps.
// `marked_steps` has each rank's count, or is empty unless the clock cut the steps.
void list_cohorts(const TileView& tile, std::span<const RankTotals> totals,
                  std::span<const int64_t> marked_steps, wire::Census& census);
// `higher` is of later ranks in a run of `ranks`.
void join_cohorts(wire::Census& into, const wire::Census& higher, uint32_t ranks);

// From the census of all `ranks`. One that is absent gets its neighbour's, which means nothing.
format::Profiles choose_groups(const wire::Census& census, uint32_t ranks);

}  // namespace laggard::tree
