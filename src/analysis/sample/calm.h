// A run as if no process had been stopped: the steps that a stop touched have the figures of
// others. A pure function.
#pragma once

#include <optional>

#include "analysis/sample/input.h"

namespace laggard::analysis {

struct Calm {
  Series series;
  Sample sample;  // It shares lines with the input's, which must outlive it.
};

// Empty if too few steps were spared to stand in for the rest.
std::optional<Calm> without_stops(const Input& input);

}  // namespace laggard::analysis
