// The writer's choices, in the order in which a tile needs them. Each has its search in a file
// beside this one. Callable from any thread.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "codec/decode/frozen/lattice.h"
#include "codec/decode/frozen/pass.h"
#include "codec/decode/v2/partners.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

// Leaves out the waits that no clock explains.
std::vector<Phase> fit_phases(const Tile& tile, const TileSource& source);

struct PhaseEnd {
  size_t members = 0;
  float gap = 1;  // Between the ends and the nearest arrivals, as a share of that by chance.
};
// How many of the `unplaced` regions, from the first, run between the `placed` ones and the wait.
PhaseEnd fit_cut(const Tile& tile, const TileSource& source, std::span<const size_t> placed,
                 std::span<const size_t> unplaced, size_t wait);

FactorPlan fit_factors(const Tile& tile, const TileSource& source, std::span<const Phase> phases);

Graph fit_graph(const Pass& pass, const TileSource& source, std::span<const Phase> phases);
// About the wait of a rank that arrives last, from one window's waits.
float latency_of(ConstLine waits);

// Zero unless the values lie on a grid that is coarse beside their tolerance.
int64_t find_tick(const Tile& tile, const TileSource& source, size_t region);
int choose_guard(const Pass& pass, const TileSource& source, size_t region);
int choose_stepwise_guard(const Tile& tile, const TileSource& source, size_t region);

// `windows` are the region's live ones in an era, at least two.
Offsets fit_offsets(const Pass& pass, const TileSource& source, const Place& place,
                    std::span<const size_t> windows, ConstLine previous);

// A whole tile in the stepwise mode.
std::string encode_stepwise(const Tile& tile, const TileSource& source);

}  // namespace laggard::codec
