#include "analysis/patterns/when.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

std::vector<double> likely_levels(std::span<const double> values) {
  const double split = best_split({values.begin(), values.end()});
  std::vector<double> high;
  std::ranges::copy_if(values, std::back_inserter(high),
                       [&](double value) { return value > split; });
  std::vector<double> levels = {median(values), median(high)};
  if (levels[1] - levels[0] < kSameLevel * levels[1]) levels.pop_back();
  std::erase_if(levels, [](double level) { return level <= 0; });
  return levels;
}

std::optional<When> find_when(std::span<const double> values, double level, double noise,
                              std::span<const uint64_t> steps) {
  const std::vector<double> evidence = evidence_for(values, level, noise);
  const RankStructure scattered = best_scattered(evidence);
  RankStructure best =
      best_of({best_range(evidence), best_periodic(evidence, steps, scattered), scattered});
  if (best.members.empty()) return std::nullopt;
  const size_t count = best.members.size();
  const bool one_stretch = best.members.back() - best.members.front() + 1 == count;
  if (count == values.size() || (!one_stretch && count >= kNearlyAlways * values.size()))
    return When{When::Shape::kAlways, all_but({}, values.size()), 0, level};
  const When::Shape shape = one_stretch       ? When::Shape::kSpell
                            : best.period > 0 ? When::Shape::kPeriodic
                                              : When::Shape::kScattered;
  return When{shape, std::move(best.members), one_stretch ? 0 : best.period, level};
}

}  // namespace laggard::analysis
