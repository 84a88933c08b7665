#include "tree/run_settings.h"

#include "model/error.h"

namespace laggard::tree {

void check_budget(const RunSettings& settings, uint32_t ranks) {
  // A header and one coarse window, which also takes about a byte for each rank.
  constexpr uint64_t kFirstRecordsBytes = 4096;
  // A gap's record for each block, spread over its steps.
  constexpr uint64_t kGapBytesPerStep = 2;
  const uint64_t least = kFirstRecordsBytes + ranks + kGapBytesPerStep * settings.expected_steps;
  if (settings.budget_bytes < least) {
    throw Error("a budget of {} bytes is too small to hold anything of this run; give at least {}",
                settings.budget_bytes, least);
  }
}

}  // namespace laggard::tree
