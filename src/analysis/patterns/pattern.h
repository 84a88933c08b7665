// Picks the simplest set that fits some evidence. Ranks and steps are fitted alike: a set is worth
// its members' evidence less the cost of naming it, so a range, a period or whole hosts win over a
// list, even where noise hides single members. Pure functions.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace laggard::analysis {

struct RankStructure {
  enum class Shape : uint8_t { kScattered, kRange, kPeriodic, kHosts, kPlacesOnHosts, kStages };

  Shape shape = Shape::kScattered;
  std::vector<uint32_t> members;  // Rising places in the evidence.
  uint64_t period = 0;
  double score = 0;  // In natural logarithms of likelihood.
};

// For each value, how much likelier it is at `level` than at zero. No outlier counts for much.
std::vector<double> evidence_for(std::span<const double> values, double level, double noise);

RankStructure best_range(std::span<const double> evidence);
// Whole classes, such as hosts. `classes` has one for each element, numbered from zero.
RankStructure best_classes(std::span<const double> evidence, std::span<const uint32_t> classes,
                           RankStructure::Shape shape);
// The best range, the best period and the best list. `numbers` are the elements' steps or ranks.
std::array<RankStructure, 3> best_shapes(std::span<const double> evidence,
                                         std::span<const uint64_t> numbers);

// What naming a pattern that was fitted to this evidence cost.
double cost_of(const RankStructure& pattern, std::span<const double> evidence);

// The value that best parts the high values from the low.
double best_split(std::vector<double> values);
std::array<std::vector<double>, 2> low_and_high(std::span<const double> values);

std::vector<double> pick(std::span<const double> values, std::span<const uint32_t> members);
// The places below `count` that are not among `members`.
std::vector<uint32_t> all_but(std::span<const uint32_t> members, size_t count);

}  // namespace laggard::analysis
