// Finds when a series is raised. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace laggard::analysis {

struct When {
  enum class Shape : uint8_t {
    kAlways,
    kSpell,  // One stretch, which may be a single step or last to the end.
    kPeriodic,
    kDrift,  // It climbs from the first of its steps to the last.
    kScattered,
  };

  Shape shape = Shape::kAlways;
  std::vector<uint32_t> members;  // Rising places in the series.
  uint64_t period = 0;
  double level = 0;  // The usual value among the members, and for a drift the last.
};

// Raised for this share of the time, with holes all over, a series is raised always.
inline constexpr double kNearlyAlways = 0.7;

// The usual value, that of the higher ones, and the same without the spikes: those that differ, and
// are above zero.
std::vector<double> likely_levels(std::span<const double> values);

// The values are zero, apart from noise, when they are not raised. Of the patterns that they show,
// this is the one that holds most of their weighted sum. `steps` has each value's step.
std::optional<When> find_when(std::span<const double> values, std::span<const double> weights,
                              std::span<const uint64_t> steps, double least_noise = 0);

}  // namespace laggard::analysis
