// Sorts ranks into groups that do the same job: by the name that the program gave, else by
// executable, else by what they do. Ranks that are split are no longer compared with each other,
// so a doubt keeps them together. Pure functions.
#pragma once

#include <span>

#include "tree/census/region_census.h"

namespace laggard::tree {

// Whether it had ended before the last of the tile's steps.
inline bool is_gone(const TileView& tile, uint32_t place) {
  const HeardProcess& process = tile.processes[place];
  return process.state != wire::Rows::RUNNING && process.recorded < tile.steps.end();
}

// `marked_steps` has each rank's count, or is empty unless the clock cut the steps.
void list_cohorts(const TileView& tile, std::span<const RankTotals> totals,
                  std::span<const int64_t> marked_steps, wire::Census& census);
// `higher` is of later ranks in a run of `ranks`.
void join_cohorts(wire::Census& into, const wire::Census& higher, uint32_t ranks);

// From the census of all `ranks`.
format::Profiles choose_groups(const wire::Census& census, uint32_t ranks);
// The same once some have ended, which show nothing of their job. They stay with most of their
// group, and the groups stay as they were unless the ranks that still run are now sorted otherwise.
format::Profiles revise_groups(const wire::Census& census, uint32_t ranks,
                               const format::Profiles& before);

}  // namespace laggard::tree
