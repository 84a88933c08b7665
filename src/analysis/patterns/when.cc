#include "analysis/patterns/when.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A pattern must be this much likelier than none, in natural logarithms.
constexpr double kLeastScore = 4;
// A ramp must leave no more than this share of what a flat level leaves unexplained.
constexpr double kLeftByRamp = 0.6;
// And it must climb by this share of its last level.
constexpr double kLeastClimb = 0.5;
// A lower level always holds a little more. To win, it must outweigh this power of the levels.
constexpr double kPreferHigher = 0.15;
// As shares of a level: a fit is not repeated for a smaller change, nor made for another so near.
constexpr double kSettled = 0.1;
constexpr double kSameLevel = 0.2;
constexpr size_t kLeastRampValues = 8;
constexpr size_t kRampStartsTried = 64;

std::optional<When> fit_at(double level, std::span<const double> values, double noise,
                           std::span<const uint64_t> steps) {
  RankStructure best;
  for (int round = 0; round < 2 && level > 0; ++round) {
    const std::vector<double> evidence = evidence_for(values, level, noise);
    const RankStructure scattered = best_scattered(evidence);
    best = best_of({best_range(evidence), best_periodic(evidence, steps, scattered), scattered});
    const double before = std::exchange(level, middle(pick(values, best.members)));
    if (std::abs(level - before) < kSettled * level) break;
  }
  if (best.score < kLeastScore || level <= 0) return std::nullopt;
  When when = {When::Shape::kScattered, std::move(best.members), best.period, level};
  const size_t count = when.members.size();
  const bool one_stretch = when.members.back() - when.members.front() + 1 == count;
  if (count == values.size() || (!one_stretch && count >= kNearlyAlways * values.size()))
    return When{When::Shape::kAlways, all_but({}, values.size()), 0, level};
  if (best.shape == RankStructure::Shape::kPeriodic) when.shape = When::Shape::kPeriodic;
  if (one_stretch) when.shape = When::Shape::kSpell;
  return when;
}

// A straight climb that ends where `flat` does, if that fits the values far better.
std::optional<When> as_drift(const When& flat, std::span<const double> raw,
                             std::span<const uint64_t> steps) {
  const size_t end = flat.members.back() + 1;
  if (flat.members.size() < kLeastRampValues || flat.shape == When::Shape::kPeriodic)
    return std::nullopt;
  const std::vector<double> values = despiked(raw.first(end), 2);
  double least_error = 0;
  for (size_t i = 0; i < end; ++i) {
    const bool raised = std::ranges::binary_search(flat.members, i);
    least_error += kLeftByRamp * std::abs(values[i] - (raised ? flat.level : 0));
  }
  std::optional<When> best;
  // A start before the run's is a ramp that was already under way.
  const auto span = static_cast<double>(steps[end - 1] - steps[0]);
  const double earliest = steps[0] - span * (1 / kLeastClimb - 1);
  for (size_t tried = 0; tried < 2 * kRampStartsTried; ++tried) {
    const double start = earliest + span * tried / kRampStartsTried;
    const auto height = [&](size_t i) {
      return std::max(steps[i] - start, 0.0) / (steps[end - 1] - start);
    };
    double products = 0;
    double squares = 0;
    for (size_t i = 0; i < end; ++i) {
      products += height(i) * values[i];
      squares += height(i) * height(i);
    }
    const double level = products / squares;
    double error = 0;
    for (size_t i = 0; i < end; ++i) error += std::abs(values[i] - level * height(i));
    if (!(error < least_error)) continue;
    least_error = error;
    best = When{When::Shape::kDrift, {}, 0, level};
    for (uint32_t i = 0; i < end; ++i) {
      if (steps[i] >= start) best->members.push_back(i);
    }
  }
  return best;
}

}  // namespace

std::vector<double> likely_levels(std::span<const double> values) {
  std::vector<double> levels = {median(values)};
  for (const std::vector<double>& of :
       {std::vector(values.begin(), values.end()), despiked(values, 1)}) {
    const double split = best_split(of);
    std::vector<double> high;
    std::ranges::copy_if(of, std::back_inserter(high), [&](double value) { return value > split; });
    const double level = median(high);
    const auto near = [&](double other) { return std::abs(level - other) < kSameLevel * level; };
    if (std::ranges::none_of(levels, near)) levels.push_back(level);
  }
  std::erase_if(levels, [](double level) { return level <= 0; });
  return levels;
}

std::optional<When> find_when(std::span<const double> values, std::span<const double> weights,
                              std::span<const uint64_t> steps, double least_noise) {
  if (values.empty()) return std::nullopt;
  // Among very few values, a change of level cannot be told from noise.
  const double noise = values.size() < kLeastRampValues ? 0 : std::max(jitter(values), least_noise);
  std::optional<When> best;
  double most = 0;
  for (const double level : likely_levels(values)) {
    std::optional<When> when = fit_at(level, values, noise, steps);
    if (!when) continue;
    double held = 0;
    for (const uint32_t i : when->members)
      held += weights[i] * std::min(values[i], 2 * when->level);
    held *= std::pow(when->level, kPreferHigher);
    if (held > most) std::tie(most, best) = std::pair(held, std::move(when));
  }
  if (!best) return std::nullopt;
  const std::optional<When> drift = as_drift(*best, values, steps);
  return drift ? drift : best;
}

}  // namespace laggard::analysis
