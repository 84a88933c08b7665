// The statistics that the analyses share. Pure functions.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <vector>

#include "model/quantile.h"

namespace laggard::analysis {

// Normal values' standard deviation, over their median distance from the centre.
inline constexpr double kDeviationsPerMedian = 1.4826;

inline double sum(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// Zero for no values, as are the others.
template <typename Values>
double median(const Values& values) {
  return quantile(std::vector(values.begin(), values.end()), 0.5);
}

template <typename Values>
double mean(const Values& values) {
  return values.empty() ? 0 : std::accumulate(values.begin(), values.end(), 0.0) / values.size();
}

// Of values that are not negative. Several at a time, which the compiler will not do unasked.
inline float largest(std::span<const float> values) {
  std::array<float, 16> most{};
  for (; values.size() >= most.size(); values = values.subspan(most.size())) {
    for (size_t i = 0; i < most.size(); ++i) most[i] = values[i] > most[i] ? values[i] : most[i];
  }
  for (const float value : values) most[0] = std::max(most[0], value);
  return std::ranges::max(most);
}

// The mean of the middle half. Outliers move it as little as a median, but it does not stick to the
// few levels that decoded values take.
template <typename Value>
double middle(std::vector<Value> values) {
  const size_t cut = (values.size() + 1) / 4;
  std::nth_element(values.begin(), values.begin() + cut, values.end());
  std::nth_element(values.begin() + cut, values.end() - cut, values.end());
  return mean(std::span(values).subspan(cut, values.size() - 2 * cut));
}

// The standard deviation that normal values would have, judged without the outliers.
template <typename Value>
double spread(std::vector<Value> values) {
  const auto centre = static_cast<Value>(middle(values));
  for (Value& value : values) value = std::abs(value - centre);
  return kDeviationsPerMedian * median(values);
}

// The middle of the values that lie near their median, even if nearly half lie far above it.
inline double bulk(std::vector<float> values) {
  constexpr float kMostMedianDistances = 8;
  constexpr size_t kLeastValues = 6;
  if (values.size() < kLeastValues) return middle(std::move(values));
  const float centre = quantile(values, 0.5);
  const float limit = centre + kMostMedianDistances * (centre - quantile(values, 0.2));
  std::erase_if(values, [&](float value) { return value > limit; });
  return middle(std::move(values));
}

// The standard deviation of the noise of a series whose level may change.
inline double jitter(std::span<const double> series) {
  std::vector<double> changes;
  for (size_t i = 1; i < series.size(); ++i) changes.push_back(series[i] - series[i - 1]);
  return spread(std::move(changes)) / std::numbers::sqrt2;
}

// For each place, the median of the lines' values there, or the value that another `share` lie
// below. It sorts many places at once, which is several times quicker than selecting in each.
inline std::vector<float> medians_across(std::vector<std::vector<float>>& lines,
                                         double share = 0.5) {
  const auto wanted = static_cast<size_t>(lines.size() * share);
  for (size_t low = 0; low <= wanted; ++low) {
    for (size_t other = low + 1; other < lines.size(); ++other) {
      float* a = lines[low].data();
      float* b = lines[other].data();
      for (size_t i = 0, end = lines[low].size(); i < end; ++i) {
        const float least = a[i] < b[i] ? a[i] : b[i];
        b[i] = a[i] > b[i] ? a[i] : b[i];
        a[i] = least;
      }
    }
  }
  return lines[wanted];
}

// At most `most` of the values, in order, from all over and at no fixed stride.
template <typename Value>
std::vector<Value> thinned(std::span<const Value> values, size_t most) {
  if (values.size() <= most) return {values.begin(), values.end()};
  std::vector<Value> few;
  for (size_t i = 0; i < most; ++i) {
    const size_t first = i * values.size() / most;
    const size_t count = (i + 1) * values.size() / most - first;
    few.push_back(values[first + static_cast<size_t>(count * std::fmod(i * std::numbers::phi, 1))]);
  }
  return few;
}

// Each value as the median of those within `reach` of it, which removes spikes and keeps edges.
inline std::vector<double> despiked(std::span<const double> series, size_t reach) {
  std::vector<double> smooth;
  const size_t width = std::min(2 * reach + 1, series.size());
  for (size_t i = 0; i < series.size(); ++i) {
    const size_t first = std::min(i - std::min(i, reach), series.size() - width);
    smooth.push_back(median(series.subspan(first, width)));
  }
  return smooth;
}

// From -1 to 1, and zero if either has all values alike.
template <typename Values>
double correlation(const Values& a, const Values& b) {
  const double centre_a = mean(a);
  const double centre_b = mean(b);
  std::array<double, 3> products{};
  for (size_t i = 0; i < a.size(); ++i) {
    products[0] += (a[i] - centre_a) * (b[i] - centre_b);
    products[1] += (a[i] - centre_a) * (a[i] - centre_a);
    products[2] += (b[i] - centre_b) * (b[i] - centre_b);
  }
  return products[1] * products[2] > 0 ? products[0] / std::sqrt(products[1] * products[2]) : 0;
}

// How far two series rise and fall together from one value to the next, from -1 to 1. The largest
// changes count no more than ordinary ones.
inline double moves_with(std::span<const double> a, std::span<const double> b) {
  double agreed = 0;
  for (size_t i = 1; i < a.size(); ++i) {
    const double product = (a[i] - a[i - 1]) * (b[i] - b[i - 1]);
    agreed += (product > 0) - (product < 0);
  }
  return a.size() < 2 ? 0 : std::sin(std::numbers::pi / 2 * agreed / (a.size() - 1));
}

}  // namespace laggard::analysis
