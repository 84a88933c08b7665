// How much shared memory a ring takes: at set-up, and as its process names more regions. The file
// has holes for the rest. One thread at a time.
#pragma once

#include <cstdint>

#include "recorder/library/options.h"

namespace laggard {

// The sizes that `options` leaves open are chosen so that the file takes about `room_bytes` at
// most. It fills in `options.step_bytes`.
RingShape shape_for(Options& options, uint64_t room_bytes);
// Whether so little room leaves a ring of those options too few pieces for its ticks, so that they
// would get far longer than an outage.
bool is_cramped(const Options& options, uint64_t room_bytes);
// The part of the region table that has memory from the start.
uint32_t first_table_bytes(const RingShape& shape, const Options& options);
// Likewise of the room to grow.
uint32_t first_growth_bytes(const RingShape& shape, const Options& options);
// By how much a ring should have grown once its table has so many entries. `step_bytes` is its room
// for steps at set-up, or zero if the user chose that.
uint32_t growth_for(uint32_t entries, uint32_t step_bytes);

// Gives memory to a hole of a mapped file, from a multiple of eight bytes. False if there is none.
bool take_memory(char* begin, size_t bytes);

}  // namespace laggard
