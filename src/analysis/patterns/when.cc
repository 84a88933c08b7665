#include "analysis/patterns/when.h"

#include <algorithm>

#include "analysis/patterns/pattern.h"

namespace laggard::analysis {

std::optional<When> find_when(std::span<const double> values, double level, double noise,
                              std::span<const uint64_t> steps) {
  RankStructure best = std::ranges::max(best_shapes(evidence_for(values, level, noise), steps), {},
                                        &RankStructure::score);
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
