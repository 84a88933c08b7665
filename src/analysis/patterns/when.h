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

// Levels that differ by less than this share of the higher are one.
inline constexpr double kSameLevel = 0.2;
// A series is at rest in this share of its steps at least.
inline constexpr double kRestQuantile = 0.1;

// A drift is measured in the last of so many parts of its steps.
inline constexpr size_t kPartsOfDrift = 8;

// The simplest pattern of the values that lie at `level` and not at zero. `steps` has each one's
// step.
std::optional<When> find_when(std::span<const double> values, double level, double noise,
                              std::span<const uint64_t> steps);

}  // namespace laggard::analysis
