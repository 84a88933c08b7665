// Finds pipelines from the waits alone. Their mark is a ladder: each stage is done with a step a
// little before the one in front of it, and no stage is spared the waiting. Pure functions.
#pragma once

#include <optional>

#include "analysis/waits/waits.h"

namespace laggard::analysis {

struct Stages {
  // Its one model has the slow transfers as work, but no phases yet. Empty if the ladder shows only
  // on average, as it does under another schedule.
  std::optional<Waits> waits;
  double ladder_ns = 0;  // By how much the last stage is done before the first.
  double misfit_ns = 0;  // How far the played end of a typical rank's step is off.
};

std::optional<Stages> find_stages(const Input& input, const Phases& roles);

}  // namespace laggard::analysis
