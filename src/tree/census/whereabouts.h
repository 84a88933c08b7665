// Gathers where every process is into a short list, as word of progress climbs the tree. Pure
// functions.
#pragma once

#include <vector>

#include "model/process_facts.h"
#include "net/node.h"
#include "tree/leaf/tile_buffer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// The open region of a process whose rows were sealed by someone who could not see it.
inline constexpr uint32_t kUnknownPlace = INT32_MAX;

// Leaves out running processes whose agents have fallen silent.
void list_whereabouts(const TileRanks& tile, net::Time now, wire::Progress& progress);
// `higher` is of later ranks.
void join_whereabouts(wire::Progress& into, const wire::Progress& higher);

std::vector<Whereabouts> whereabouts_of(const wire::Progress& progress);
// Empty unless some process has stayed in one place for so long that the run may have hung.
std::vector<Whereabouts> whereabouts_if_hung(const wire::Progress& progress);

// Gives the manifest that ends a run as many of them as the budget has room for.
void note_whereabouts(const wire::Progress& progress, const format::Header& header,
                      format::Manifest& manifest);

}  // namespace laggard::tree
