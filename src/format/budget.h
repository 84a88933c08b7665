// How the budget is spread over a run. Everything follows from the header and the last ledger, so a
// new root carries on exactly. Pure functions.
#pragma once

#include <cstdint>

#include "format/trace.pb.h"

namespace laggard::format {

// Kept back so that a run can always say that its budget is spent, and then end.
inline constexpr uint64_t kReservedBytes = 256;
// The same, with the roll of ends that the first of those two records repeats.
uint64_t reserved_bytes(const Ledger& ledger);

// The ledgers of those two records, with no more than that has room for.
Ledger ledger_when_spent(const Ledger& ledger);
Ledger ledger_at_the_end(const Ledger& ledger);

inline int64_t elapsed_ms(const Ledger& ledger) {
  return static_cast<int64_t>(ledger.elapsed_us() / 1000);
}

// The most that the trace should hold after `steps`, `elapsed_ms` after its start.
uint64_t paced_bytes(const Header& header, uint64_t steps, int64_t elapsed_ms);
// The same by a ledger's end. A plan in steps counts the program's, and is none until it marks one.
uint64_t paced_bytes(const Header& header, const Ledger& ledger);

// What one record may take.
struct BlockRoom {
  uint64_t paced_bytes = 0;
  uint64_t early_bytes = 0;        // For the coarsest attempt at a block that could still wait.
  uint64_t last_resort_bytes = 0;  // For the coarsest attempt, before the block becomes a gap.
  uint64_t cap_bytes = 0;          // All that is left.
};

// `ledger` counts the record in question. Nothing need be kept back after a run's last block.
BlockRoom room_for(const Header& header, const Ledger& ledger, bool is_last_block);
// What all the steps that are unsaved at a crash may take together. They draw on the reserve: the
// part of the budget that the pace has not reached. Blocks before the last may take half of that.
uint64_t room_after_crash(const BlockRoom& room);
// What a block may take whose steps may be the last, though the run may also go on.
uint64_t room_with_loan(const Header& header, const Ledger& ledger, const BlockRoom& room,
                        double share_of_loan);
// Spreads so many bytes, which a block takes beyond the pace, over all the rest of the plan.
void note_loan(const Header& header, uint64_t bytes, Ledger& ledger);

}  // namespace laggard::format
