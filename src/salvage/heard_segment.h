// A heard segment is an aggregator's copy of the rows that one host had sent it for one tile.
// Unlike a host's own segment it has rows and not pieces, so it serves only schedules that cut at
// the same marks. To a leaf it is no sign of life: the ranks stay silent, as they were where it was
// made. Any thread, but for the nodes' own.
#pragma once

#include <span>
#include <string>

#include "segment/seal.h"
#include "tree/owned_nodes.h"

namespace laggard::salvage {

// `places` are in the tile, and rising. `ranks` is the size of the launch, and `settled_steps` the
// run's by the plan's schedule.
std::string seal_heard_rows(const tree::TileBuffer& tile, std::span<const uint32_t> places,
                            const segment::Origin& origin, uint32_t ranks, uint64_t settled_steps);

// Whether such a segment's rows may yet be saved, or the log may lack its host's last word.
bool is_still_needed(const Schedule& cut, StepRange rows, uint64_t settled_steps,
                     const tree::Plan& plan);

// Gives the tile's leaf the rows and ends that it lacks, if that leaf is among `nodes`. If the
// plan's schedule cannot use the next rows, it offers one that can.
void give_heard_rows(const segment::Segment::Shared& segment, const tree::Plan& plan,
                     tree::OwnedNodes& nodes);

// The schedule of a heard segment.
Schedule cut_of(const segment::stored::Head& head);
// The steps by that schedule for which some rank has a row in it.
StepRange steps_in(const segment::stored::Head& head);

// Whether rows of `cut` that end before the step `end` go further than a host's `own` segment.
bool reaches_past(const Schedule& cut, uint64_t end, const segment::stored::Process& own);

// Whether a copy has later rows of that process, which follow the settled steps by another schedule
// than the plan's. To save its own rows first would part the copy from the settled steps for good.
bool is_outdone_by(const tree::TileBuffer& copy, const segment::stored::Process& process,
                   const tree::Plan& plan);
bool is_outdone_by(const segment::stored::Head& copy, const segment::stored::Process& process,
                   const tree::Plan& plan);

}  // namespace laggard::salvage
