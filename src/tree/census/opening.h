// When a launch's rings were opened. The ledger keeps that, so that a new leaf can refuse the rings
// of another launch without having heard the right ones. Pure functions.
#pragma once

#include <algorithm>
#include <optional>

#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// Both are Unix times.
void add_opening(wire::Census& census, int64_t first_ns, int64_t last_ns);
// For a block that saves steps, once the ledger has the run's start.
void note_opening(const wire::Census& census, format::Ledger& ledger);
// Empty until the ledger has it.
std::optional<wire::Opening> opening_of(const format::Ledger& ledger);
// The Unix time at which the first ring was opened, by the ledger or else by the census.
int64_t first_opened_ns(const wire::Census& census, const format::Ledger& ledger);

// On the run's clock. The rank that began first may have gone, and a new leaf has never heard it.
// That clock may have been reset since, or a calendar set, so both must say that it was earlier.
int64_t start_of_run(const wire::Census& census, const format::Ledger& ledger);

// The largest that this record or an earlier one has heard of.
inline uint32_t clock_error_ms(const wire::Census& census, const format::Ledger& ledger) {
  return std::max(census.clock_error_ms(), ledger.clock_error_ms());
}

}  // namespace laggard::tree
