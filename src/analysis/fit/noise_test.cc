#include "analysis/fit/noise.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

constexpr size_t kSteps = 150;

// Each step keeps `memory` of the last one's noise.
std::vector<std::vector<double>> lingering(double memory) {
  std::mt19937 random;
  std::vector<std::vector<double>> lines(400, std::vector<double>(kSteps));
  for (std::vector<double>& line : lines) {
    double noise = 0;
    for (double& value : line)
      value = noise = memory * noise + 1.0 * random() / std::mt19937::max() - 0.5;
  }
  return lines;
}

double weighed(const Contrast& contrast, std::span<const double> series) {
  return std::inner_product(series.begin(), series.end(), contrast.weights.begin(), 0.0);
}

TEST(Noise, AContrastMeasuresASpellWhateverTheLevelAndKnowsItsError) {
  std::vector<double> spell(kSteps);
  std::fill_n(&spell[37], 45, 1.0);
  for (const double memory : {0.0, 0.9}) {
    const std::vector<std::vector<double>> lines = lingering(memory);
    const Contrast contrast = measure_noise(lines, Outliers::kCounted).contrast(spell);
    EXPECT_NEAR(weighed(contrast, spell), 1, 1e-9);
    EXPECT_NEAR(weighed(contrast, std::vector(kSteps, 7.0)), 0, 1e-9);
    std::vector<double> by_chance;
    by_chance.reserve(lines.size());
    for (const std::vector<double>& line : lines) by_chance.push_back(weighed(contrast, line));
    // The wavelets of lingering noise are not quite independent.
    EXPECT_NEAR(spread(by_chance) / contrast.error, 1, 0.1 + 0.25 * memory) << memory;
  }
}

}  // namespace
}  // namespace laggard::analysis
