// How much of a course each rank's series holds. A pure function.
#include <algorithm>

#include "analysis/fit/term_fit.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// From there a value counts up to so many deviations, and twice the doubt of the rise.
constexpr double kClippedDeviations = 2;

// The planes in which a course is high, those in which it is low, and all that are used.
struct Planes {
  Planes(std::span<const double> heights, size_t most) {
    std::vector<uint32_t> between;
    const auto [lowest, highest] = std::ranges::minmax(heights);
    for (uint32_t plane = 0; plane < heights.size(); ++plane) {
      const double thirds = 3 * (heights[plane] - lowest);
      (thirds >= 2 * (highest - lowest) ? high
       : thirds <= highest - lowest     ? low
                                        : between)
          .push_back(plane);
    }
    if (low.size() < kRestQuantile * heights.size()) low.clear(), between.clear();
    const size_t kinds = 1 + !low.empty() + !between.empty();
    for (const std::vector<uint32_t>* planes : {&high, &low, &between}) {
      const size_t count = most >= heights.size() ? most : std::max(most / kinds, kFewestPlanes);
      append(all, thinned<uint32_t>(*planes, count));
    }
    std::ranges::sort(all);
    high = thinned<uint32_t>(high, kFewestPlanes);
    low = thinned<uint32_t>(low, kFewestPlanes);
  }

  std::vector<uint32_t> high;
  std::vector<uint32_t> low;
  std::vector<uint32_t> all;
};

}  // namespace

RankProfile take_profile(const Residual& residual, const Noise& noise, const Course& course,
                         std::span<const uint32_t> ranks, size_t most_values) {
  const auto line_of = [&](size_t plane) {
    std::vector<float> line = residual.read(plane, ranks);
    const auto scale = static_cast<float>(1 / residual.yardstick(plane));
    for (float& value : line) value *= scale;
    return line;
  };
  const auto medians_of = [&](std::span<const uint32_t> planes) {
    if (planes.empty()) return std::vector<float>(ranks.size(), 1);
    std::vector<std::vector<float>> lines = mapped(planes, line_of);
    return medians_across(lines);
  };
  const Planes planes(course.heights, most_values / ranks.size());
  const auto low = static_cast<float>(mean(pick(course.heights, planes.low)));
  const auto high = static_cast<float>(mean(pick(course.heights, planes.high)));
  const std::vector<float> at_rest = medians_of(planes.low);
  std::vector<float> guesses = medians_of(planes.high);
  for (size_t i = 0; i < ranks.size(); ++i) guesses[i] = (guesses[i] - at_rest[i]) / (high - low);

  const Contrast contrast = noise.contrast(planes.low.empty() ? std::vector(planes.all.size(), 1.0)
                                                              : pick(course.heights, planes.all));
  const auto clip = static_cast<float>(kClippedDeviations * noise.of_one_step());
  const auto clipped_share = static_cast<float>(2 * kDoubt);
  std::vector<float> rises = guesses;
  for (size_t place = 0; place < planes.all.size(); ++place) {
    const std::vector<float> line = line_of(planes.all[place]);
    const float height = static_cast<float>(course.heights[planes.all[place]]) - low;
    const auto weight = static_cast<float>(contrast.weights[place]);
    for (size_t i = 0; i < ranks.size(); ++i) {
      const float expected = at_rest[i] + guesses[i] * height;
      const float limit = clip * std::abs(expected) + clipped_share * std::abs(guesses[i]);
      rises[i] += weight * std::min(std::max(line[i] - expected, -limit), limit);
    }
  }
  auto factors = mapped(thinned<uint32_t>(planes.high, 3),
                        [&](size_t plane) { return residual.factors(plane, ranks); });
  const std::vector<float> factor = medians_across(factors);
  return {{rises.begin(), rises.end()}, {factor.begin(), factor.end()}, contrast.error};
}

}  // namespace laggard::analysis
