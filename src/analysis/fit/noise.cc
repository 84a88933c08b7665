#include "analysis/fit/noise.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

constexpr double kMarginOfDeviations = 1.5;
// Beyond so many deviations, values are as likely as an exponential tail makes them.
constexpr double kNormalDeviations = 2.5;
// Outliers count up to this many deviations, so that a few ranks do not speak for all. Where
// they are ignored, they count up to the second.
constexpr double kCountedDeviations = 7;
constexpr double kFewDeviations = 2;
// No scale is trusted more than this many times the noisiest, since edges may be a step off.
constexpr double kMostTrust = 3;

// One wavelet: the second part of some steps less the first, at a length of one.
struct Wavelet {
  size_t first = 0;
  size_t middle = 0;
  size_t end = 0;

  size_t scale() const { return std::bit_width(end - first - 1) - 1; }
  double norm() const { return std::sqrt(1.0 * (middle - first) * (end - middle) / (end - first)); }
};

// A change just where a series is first split shows in one wavelet alone, like slow noise. So it is
// judged twice: split after a half, and after a third.
constexpr std::array<size_t, 2> kFirstSplits = {2, 3};

// Calls `visit` with each wavelet and how much of it the series holds. Returns the series' sum.
template <typename Visit>
double transform(std::span<const double> series, size_t first, size_t end, const Visit& visit,
                 size_t parts = 2) {
  if (end - first == 1) return series[first];
  const Wavelet wavelet = {first, first + std::max<size_t>((end - first) / parts, 1), end};
  const double before = transform(series, first, wavelet.middle, visit);
  const double after = transform(series, wavelet.middle, end, visit);
  visit(wavelet,
        wavelet.norm() * (after / (end - wavelet.middle) - before / (wavelet.middle - first)));
  return before + after;
}

double typical_deviation(std::vector<double> values) {
  for (double& value : values) value = std::abs(value);
  return kDeviationsPerMedian * quantile(values, 0.5 + 0.5 / values.size());
}

double deviation_within(std::span<const double> values, double limit) {
  return std::sqrt(
      mean(mapped(values, [&](double of) { return std::min(of * of, limit * limit); })));
}

}  // namespace

double Noise::of_one_step() const {
  return std::sqrt(
      sum_over(scales.size(), [&](size_t i) { return scales[i] * scales[i] / (size_t{2} << i); }));
}

Noise Noise::times(double factor) const {
  return {mapped(scales, [&](double of) { return factor * of; }), factor * level};
}

Noise Noise::at_least(double least) const {
  return {mapped(scales, [&](double of) { return std::max(of, least); }), std::max(level, least)};
}

double Noise::misfit(std::span<const double> series) const {
  double sum = 0;
  const auto add = [&](const Wavelet& of, double held) {
    sum += surprise(held / scales[of.scale()]);
  };
  for (const size_t parts : kFirstSplits) transform(series, 0, series.size(), add, parts);
  return sum / kFirstSplits.size();
}

Contrast Noise::contrast(std::span<const double> heights) const {
  const auto [lowest, highest] = std::ranges::minmax(heights);
  if (lowest == highest) return {std::vector(heights.size(), 1.0 / heights.size()), level};
  std::vector<double> changes(heights.size() + 1);
  double all = 0;
  double squares = 0;
  const double least = std::ranges::max(scales) / kMostTrust;
  const auto add = [&](const Wavelet& of, double held) {
    const double weight = held / std::pow(std::max(scales[of.scale()], least), 2);
    const double before = -weight * of.norm() / (of.middle - of.first);
    const double after = weight * of.norm() / (of.end - of.middle);
    changes[of.first] += before;
    changes[of.middle] += after - before;
    changes[of.end] -= after;
    all += weight * held;
    squares += std::pow(weight * scales[of.scale()], 2);
  };
  double errors = 0;  // They add up at worst.
  for (const size_t parts : kFirstSplits) {
    transform(heights, 0, heights.size(), add, parts);
    errors += std::sqrt(std::exchange(squares, 0));
  }
  changes.pop_back();
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  for (double& weight : changes) weight /= all;
  return {changes, errors / all};
}

Noise white_noise(size_t steps, double deviation) {
  return {std::vector(std::bit_width(steps - 1), deviation), deviation};
}

Noise measure_noise(std::span<const std::vector<double>> lines, Outliers outliers) {
  const size_t steps = lines[0].size();
  std::vector<std::vector<double>> by_scale(std::bit_width(steps - 1));
  const auto note = [&](const Wavelet& of, double held) { by_scale[of.scale()].push_back(held); };
  auto levels =
      mapped(lines, [&](const auto& line) { return transform(line, 0, steps, note) / steps; });
  // Lingering noise comes and goes in jumps, which at short scales look like outliers.
  const double widest =
      by_scale.empty() ? 0 : std::ranges::max(mapped(by_scale, typical_deviation));
  const double counted = outliers == Outliers::kCounted ? kCountedDeviations : kFewDeviations;
  // The long scales have few values, and noise never falls towards them.
  Noise noise;
  double most = 0;
  for (const std::vector<double>& values : by_scale)
    noise.scales.push_back(most = std::max(most, deviation_within(values, counted * widest)));
  const double centre = middle(levels);
  for (double& level : levels) level -= centre;
  noise.level = typical_deviation(levels);
  if (outliers == Outliers::kCounted) noise.level = deviation_within(levels, counted * noise.level);
  noise.level = std::max(noise.level, most / std::sqrt(steps));
  return noise;
}

double surprise(double deviations) {
  const double normal = std::min(std::abs(deviations), kNormalDeviations);
  return normal * (std::abs(deviations) - normal / 2);
}

double chance_deviations(double count) {
  return std::sqrt(2 * std::log(std::max(count, 2.0))) + kMarginOfDeviations;
}

}  // namespace laggard::analysis
