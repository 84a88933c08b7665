// What a trace gave up to stay within its budget, in plain words. It reads manifests only, so it is
// quick on a live run too. Pure functions.
#pragma once

#include <cstdint>
#include <string>

#include "query/describe.h"
#include "query/trace.h"

namespace laggard::analysis {

struct LostDetail {
  query::StepCounts steps;
  uint64_t widest_window = 1;
  uint64_t budget_gap_steps = 0;
  // About what would have kept full detail so far, and to the planned end at this rate. Zero if
  // nothing was given up, or if nothing was saved to tell from.
  uint64_t needed_budget_bytes = 0;

  bool any() const { return steps.loosened + steps.widened + budget_gap_steps > 0; }
};

LostDetail find_lost_detail(const query::Trace& trace);

// Whole sentences, or nothing if nothing was given up.
std::string describe_lost_detail(const query::Trace& trace);

}  // namespace laggard::analysis
