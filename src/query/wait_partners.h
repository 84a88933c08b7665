// Whom each rank waits for in each wait, as far as the trace has recorded that: from the program's
// statements, or else from the MPI calls there. Any thread.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "query/trace.h"

namespace laggard::query {

// Of one wait, at one time. A rank that never enters it waits for nobody.
struct WaitPartners {
  bool everyone = false;
  // Or for each rank, one member of its communicator, which is the same for all of them.
  std::vector<uint32_t> firsts{};
  // Or rank r waits for `others` from `ends[r - 1]` up to `ends[r]`, which rise.
  std::vector<uint32_t> ends{};
  std::vector<uint32_t> others{};

  bool operator==(const WaitPartners&) const = default;
};

struct PartnersInTime {
  std::vector<WaitPartners> sets;
  std::vector<size_t> set_at;  // For each step that was asked for.
};

// By column, in `steps`, which must rise. It leaves out a wait whose partners are unknown for some
// rank, or that has more than `most_sets`. Those of MPI calls are all that the run had, and stated
// ones may be out of date where changes had no room. Throws Error if what is stored is invalid.
std::map<size_t, PartnersInTime> read_partners(const Trace& trace, std::span<const uint64_t> steps,
                                               size_t most_sets);

}  // namespace laggard::query
