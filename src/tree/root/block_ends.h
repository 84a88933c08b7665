// Writes the ends that a census found into a record. Pure functions.
#pragma once

#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Lists the departures in a block, and adds all ends to its ledger's roll. The details of deaths
// and tails give way to `room_bytes`, which is that of the whole record.
void note_ends(const format::Header& header, const wire::Census& census, uint64_t room_bytes,
               format::Manifest& manifest);

// For a gap in place of records that the stores have lost: takes over the roll of one of their
// ledgers, and lists those who have gone meanwhile at the gap's end.
void note_lost_ends(const format::Header& header, const format::Ledger& lost,
                    format::Manifest& manifest);

// No saved step follows a last gap to bridge it. So the `last` ledger, of the record that ends the
// run, gets the time of the last that was known of any rank. The census may be empty.
void note_length(const wire::Census& census, const format::Ledger& before, format::Ledger& last);

// As note_ends(), for the record that ends a run, in what is left of the budget. `before` is the
// ledger of the trace so far.
void note_last_ends(const format::Header& header, const wire::Census& census,
                    const format::Ledger& before, format::Manifest& manifest);

format::End::How way_of_runs_end(const wire::Progress& progress);

}  // namespace laggard::tree
