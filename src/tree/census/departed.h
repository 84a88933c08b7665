// What the ledger keeps of a run's launch, so that no leaf or root needs to have heard it: when its
// rings were opened, and which ranks have ended with all their rows settled. Pure functions.
#pragma once

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

// A leaf's part of a census, and a parent's.
void describe_launch(const wire::Task& task, const TileView& tile, wire::Census& census);
void join_launch(wire::Census& into, const wire::Census& higher);

void add_departure(wire::Census& census, const format::Departure& more);
// Lists those ranks as gone from `step` on that the ledger has yet to hear of, and that ended
// before it: at the very end of the last block, or within a gap. Returns how many are then listed
// in all.
uint64_t add_earlier_departures(const format::Header& header, const format::Ledger& ledger,
                                uint64_t step, wire::Census& census);
// Notes how many of those the ledger has no room for, so that they are not listed again.
void note_listed(uint64_t listed, format::Ledger& ledger);

// For a block that saves steps, once the ledger has the run's start.
void note_opening(const wire::Census& census, format::Ledger& ledger);
// Empty until the ledger has it.
std::optional<wire::Opening> opening_of(const format::Ledger& ledger);

// Needs a ledger that knows its launch. Unless `at_any_cost`, a list that is long for the budget
// stays as it was, and so does an empty one of ranks that are leaving.
void note_departed(const format::Header& header, const wire::Census& census, format::Ledger& ledger,
                   bool at_any_cost = false);
// Its part that needs no launch, since a leaf drops that word for any ring that it hears.
void note_leaving(const format::Header& header, const wire::Census& census, format::Ledger& ledger,
                  bool lack_agent);
uint64_t count_departed(const format::Ledger& ledger);
uint64_t count_of(const format::Departed& departed);
// With those that are leaving.
uint64_t count_ended(const format::Ledger& ledger);

bool fits(const format::Departed& departed, const Tiling& tiling);
bool fits(const format::Leaving& leaving, const Tiling& tiling);

}  // namespace laggard::tree
