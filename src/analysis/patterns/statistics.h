// The statistics that the analyses share. Pure functions.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <type_traits>
#include <vector>

#include "model/quantile.h"
#include "model/sequences.h"

namespace laggard::analysis {

// Normal values' standard deviation, over their median distance from the centre.
inline constexpr double kDeviationsPerMedian = 1.4826;

// Of `term(i)` for each i below `count`. Several at a time, which the compiler will not do unasked.
template <typename Term>
double sum_over(size_t count, const Term& term) {
  std::array<double, 8> sums{};
  size_t first = 0;
  for (; first + sums.size() <= count; first += sums.size()) {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += term(first + i);
  }
  for (; first < count; ++first) sums[0] += term(first);
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

// The same bits as sum_over() gives, with the processor's widest vectors.
double sum_of_floats(std::span<const float> values);
double dot_of_floats(std::span<const float> a, std::span<const float> b);
double dot_of_doubles(std::span<const double> a, std::span<const double> b);

template <typename Values>
concept LineOfFloats = std::is_convertible_v<const Values&, std::span<const float>>;

template <typename Values>
concept LineOfDoubles = std::is_convertible_v<const Values&, std::span<const double>>;

template <typename Values>
double sum(const Values& values) {
  if constexpr (LineOfFloats<Values>) {
    return sum_of_floats(values);
  } else {
    return sum_over(values.size(), [&](size_t i) { return values[i]; });
  }
}

template <typename A, typename B>
double dot(const A& a, const B& b) {
  if constexpr (LineOfFloats<A> && LineOfFloats<B>) {
    return dot_of_floats(a, b);
  } else if constexpr (LineOfDoubles<A> && LineOfDoubles<B>) {
    return dot_of_doubles(a, b);
  } else {
    return sum_over(a.size(), [&](size_t i) { return a[i] * b[i]; });
  }
}

// Adds so many times a line to as many of the `sums`.
void add_line(std::span<const float> line, std::span<float> sums, float times = 1);
void add_line(std::span<const float> line, std::span<double> sums, double times);
void add_line(std::span<const int64_t> line, std::span<float> sums);

// Several times quicker than std::sort for a line of many ranks.
void sort_times(std::span<float> values);

// Zero for no values, as are the others.
double median(const auto& values) {
  return quantile(std::vector(values.begin(), values.end()), 0.5);
}

double mean(const auto& values) { return values.empty() ? 0 : sum(values) / values.size(); }

// Of values that are not negative.
float largest(std::span<const float> values);
float smallest(std::span<const float> values);

// Whether one of the values lies from `least` up to `most`.
inline bool has_any(std::span<const float> sorted, double least, double most) {
  const auto found = std::ranges::lower_bound(sorted, least);
  return found != sorted.end() && *found < most;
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

// Half of the values' sum is in those that are at least this large.
inline double typical(std::vector<double> values) {
  std::ranges::sort(values);
  double left = sum(values) / 2;
  return values.empty() ? 0 : *std::find_if(values.begin(), values.end() - 1, [&](double of) {
    return (left -= of) <= 0;
  });
}

// The places of the values that are at least this share of the largest.
inline std::vector<uint32_t> ranks_over(std::span<const double> values, double share) {
  const double least = share * std::ranges::max(values);
  return filtered(boost::irange<uint32_t>(values.size()),
                  [&](size_t i) { return values[i] >= least; });
}

// The standard deviation of the noise of a series whose level may change.
inline double jitter(std::span<const double> series) {
  const auto change = [&](size_t i) { return series[i] - series[i - 1]; };
  return spread(mapped(indexes(1, series.size()), change)) / std::numbers::sqrt2;
}

// For each place, the median of the lines' values there, or the value that another `share` lie
// below. It sorts many places at once, which is several times quicker than selecting in each.
std::vector<float> medians_across(std::vector<std::vector<float>>& lines, double share = 0.5);

// At most `most` of the values, in order, from all over and at no fixed stride.
template <typename Value>
std::vector<Value> thinned(std::span<const Value> values, size_t most) {
  if (values.size() <= most) return {values.begin(), values.end()};
  return mapped(indexes(most), [&](size_t i) {
    const size_t first = i * values.size() / most;
    const size_t count = (i + 1) * values.size() / most - first;
    const double turns = i * std::numbers::phi;
    return values[first + static_cast<size_t>(count * (turns - static_cast<size_t>(turns)))];
  });
}

// Each value as the median of those within `reach` of it, which removes spikes and keeps edges.
inline std::vector<double> despiked(std::span<const double> series, size_t reach) {
  const size_t width = std::min(2 * reach + 1, series.size());
  return mapped(indexes(series.size()), [&](size_t i) {
    return median(series.subspan(std::min(i - std::min(i, reach), series.size() - width), width));
  });
}

// The sum of the products of their distances from their means.
double covariation(const auto& a, const auto& b) {
  return sum_over(a.size(),
                  [&, x = mean(a), y = mean(b)](size_t i) { return (a[i] - x) * (b[i] - y); });
}

// From -1 to 1, and zero if either has all values alike.
double correlation(const auto& a, const auto& b) {
  const double squares = covariation(a, a) * covariation(b, b);
  return squares > 0 ? covariation(a, b) / std::sqrt(squares) : 0;
}

}  // namespace laggard::analysis
