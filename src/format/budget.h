// How the budget is spread over a run, and what a block gives up when it does not fit. Everything
// follows from the header and the last ledger, so a new root carries on exactly. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "format/trace.pb.h"

namespace laggard::format {

// Kept back so that a run can always say that its budget is spent, and then end.
inline constexpr uint64_t kReservedBytes = 256;

inline int64_t elapsed_ms(const Ledger& ledger) {
  return static_cast<int64_t>(ledger.elapsed_us() / 1000);
}

// The most that the trace should hold after `steps`, `elapsed_ms` after its start.
uint64_t paced_bytes(const Header& header, uint64_t steps, int64_t elapsed_ms);

// What one record may take.
struct BlockRoom {
  uint64_t paced_bytes = 0;
  uint64_t last_resort_bytes = 0;  // For the coarsest attempt, before the block becomes a gap.
  uint64_t cap_bytes = 0;          // All that is left.
};

// `ledger` counts the record in question. Nothing need be kept back after a run's last block.
BlockRoom room_for(const Header& header, const Ledger& ledger, bool is_last_block);

// The detail of one attempt at a block.
struct Rung {
  uint32_t region_error_ppm = 0;  // Zero for no bound.
  uint32_t window_steps = 1;
  bool step_lists = true;
};

// From full detail down. The last rung has one window for all of `steps`, and no step lists.
// It is the only one for more than kBlockSteps, which are ordered only when nothing finer fits.
std::vector<Rung> ladder_for(const Header& header, uint32_t steps);

// The rung to try after `rung` took `bytes`. It passes over those that cannot be enough.
size_t next_rung(const std::vector<Rung>& ladder, size_t rung, uint64_t bytes, uint64_t allowed);

}  // namespace laggard::format
