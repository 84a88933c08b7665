#include "tree/run_settings.h"

#include "model/error.h"

namespace laggard::tree {

void check_budget(const RunSettings& settings, uint32_t ranks) {
  // A header and one coarse window, and then a gap's record for each block.
  const uint64_t least = 4096 + ranks + 2 * settings.expected_steps;
  if (settings.budget_bytes < least) {
    throw Error("a budget of {} bytes is too small to hold anything of this run; give at least {}",
                settings.budget_bytes, least);
  }
}

}  // namespace laggard::tree
