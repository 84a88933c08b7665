// The stalls that a block keeps: candidates with their exact values, for the reader to judge. Pure
// functions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "summary/excursions.h"
#include "summary/summary.h"

namespace laggard {

// The stored form allows this many in a block. stall_limit() is never more.
uint32_t most_stored_stalls(const BlockShape& shape);

// Ratio counts besides excess, or noise in large regions would crowd out stalls in small ones.
double severity_of(double ns, double usual_ns, double excess_ns);

// Whether the tile has enough ranks to tell what the whole run does together. The stalls of one
// that has not still include such changes.
bool has_peers(const Tiling& tiling, RankRange tile);

// `levels` has each work region's lines, one saved step after another, and must outlive the sheet.
// They are within 0.7% of the values, each of which would take three cache misses to fetch.
// `tallies` are of the same steps, and must outlive it too.
Sheet sheet_of(const BlockShape& shape, RankRange tile, std::span<const std::vector<Level>> levels,
               const Tallies& tallies);
// Gives the summary a stall for each step of the excursions that were found in that sheet, as far
// as it has room. Those get their exact values from `steps`.
void set_stalls(const std::vector<Excursion>& excursions, const Sheet& sheet,
                const BlockShape& shape, const GridSource& steps, Summary& summary);

// Sorts them by rank, and returns each run of one rank's in one region and consecutive steps.
std::vector<std::span<const Stall>> streaks_in(std::vector<Stall>& stalls);

// Sorts its stalls, drops those beyond its limit, and notes if there were any. A rank's
// consecutive steps stay or go together, and no crowd of ranks pushes out another's worst. Those
// with the most excess stay under any limit, even of zero. Brief ones that the decoded values would
// lose have room beyond the limit too, unless they recur.
void keep_worst_stalls(const BlockShape& shape, Summary& summary);

// Estimates are stored to seven significant bits, as these numbers, which rise with them.
uint32_t estimate_code(int64_t ns);
int64_t estimate_of(uint32_t code);

}  // namespace laggard
