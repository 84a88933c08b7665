// Writes what a census found into a block's manifest and its ledger. Pure functions.
#pragma once

#include <vector>

#include "format/step_times.h"
#include "format/trace.pb.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Steps of one cause become one gap, which names every rank that any of them lacked.
void add_gap(format::Block& block, StepRange steps, format::Gap::Cause cause,
             const wire::Ranks& lacking);

// The steps that lack rows become gaps, as do the others unless `cause_of_whole_steps` is UNKNOWN.
// Returns how many runs of saved steps there are.
size_t describe_gaps(const wire::Census& census, format::Gap::Cause cause_of_whole_steps,
                     format::Block& block);

// The rest is for a block that saves steps. These are its regions, hosts, groups and interference.
void describe_processes(const format::Header& header, const wire::Census& census,
                        uint64_t room_bytes, format::Manifest& manifest);

// When each whole step ran. Moves the ledger's clock on past them.
std::vector<format::StepTime> time_steps(const wire::Census& census, const format::Block& block,
                                         format::Ledger& ledger);

}  // namespace laggard::tree
