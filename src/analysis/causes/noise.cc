#include "analysis/causes/noise.h"

#include <algorithm>
#include <cmath>

#include "analysis/common/statistics.h"

namespace laggard::analysis {
namespace {

constexpr double kMarginOfDeviations = 1.5;
constexpr size_t kRanksMeasured = 24;
constexpr size_t kPlanesMeasured = 512;
// Fewer planes cannot tell noise from anything else.
constexpr size_t kLeastPlanes = 8;
// Values count only up to this many deviations, so that another cause's spikes do not.
constexpr double kClippedDeviations = 4;
constexpr double kMostCorrelation = 0.95;

Noise noise_of(std::vector<double> series) {
  const double centre = middle(series);
  const double limit = kClippedDeviations * spread(series);
  double squares = 0;
  double products = 0;
  for (size_t i = 0; i < series.size(); ++i) {
    series[i] = std::clamp(series[i] - centre, -limit, limit);
    squares += series[i] * series[i];
    products += i > 0 ? series[i] * series[i - 1] : 0;
  }
  const double correlation = std::clamp(products / std::max(squares, 1.0), 0.0, kMostCorrelation);
  return {std::sqrt(squares / series.size()), (1 + correlation) / (1 - correlation)};
}

}  // namespace

double Noise::of_mean(size_t ranks, size_t steps) const {
  return step_ns / std::sqrt(ranks * std::max(steps / memory, 1.0));
}

double chance_deviations(double count) {
  return std::sqrt(2 * std::log(std::max(count, 2.0))) + kMarginOfDeviations;
}

Noise measure_noise(const Replay& replay, Where where, std::span<const uint32_t> ranks) {
  const std::vector<uint32_t> few = thinned(ranks, kRanksMeasured);
  const size_t planes = std::min(replay.planes(), kPlanesMeasured);
  if (few.size() < 2 || planes < kLeastPlanes) return {};
  // Each rank is compared with the next, which leaves out whatever all have in common.
  std::vector<std::vector<double>> differences(few.size());
  for (size_t i = 0; i < planes; ++i) {
    const std::vector<float> values = replay.read((replay.planes() - planes) / 2 + i, where, few);
    for (size_t k = 0; k < few.size(); ++k)
      differences[k].push_back((values[k] - values[(k + 1) % few.size()]) / std::numbers::sqrt2);
  }
  std::vector<Noise> all;
  all.reserve(differences.size());
  for (std::vector<double>& series : differences) all.push_back(noise_of(std::move(series)));
  // The quieter ones, since a pair is spoilt if either has a cause of its own.
  std::ranges::sort(all, {}, &Noise::step_ns);
  all.resize((all.size() + 1) / 2);
  std::vector<double> memories;
  memories.reserve(all.size());
  for (const Noise& noise : all) memories.push_back(noise.memory);
  return {all[all.size() * 2 / 3].step_ns, mean(memories)};
}

}  // namespace laggard::analysis
