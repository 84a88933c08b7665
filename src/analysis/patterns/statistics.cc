#include "analysis/patterns/statistics.h"

#include <bit>
#include <cstring>

#include "model/vectorised.h"

namespace laggard::analysis {
namespace {

LAGGARD_VECTORISED void put_in_order(std::span<float> low, float* __restrict high) {
  for (size_t i = 0; i < low.size(); ++i) {
    const float least = low[i] < high[i] ? low[i] : high[i];
    high[i] = low[i] > high[i] ? low[i] : high[i];
    low[i] = least;
  }
}

// Floats that are not negative rise with their bits, and integers may be compared in any order.
LAGGARD_VECTORISED int32_t most_bits(std::span<const float> values) {
  int32_t most = 0;
  for (const float value : values) most = std::max(most, std::bit_cast<int32_t>(value));
  return most;
}

LAGGARD_VECTORISED int32_t least_bits(std::span<const float> values) {
  int32_t least = INT32_MAX;
  for (const float value : values) least = std::min(least, std::bit_cast<int32_t>(value));
  return least;
}

constexpr size_t kLanes = 8;
using Floats = float __attribute__((vector_size(kLanes * sizeof(float))));
using Doubles = double __attribute__((vector_size(kLanes * sizeof(double))));

// Without `b`, it is the sum of `a`.
LAGGARD_VECTORISED double add_products(std::span<const float> a, const float* b) {
  Doubles sums = {};
  size_t i = 0;
  for (Floats some, others; i + kLanes <= a.size(); i += kLanes) {
    std::memcpy(&some, &a[i], sizeof some);
    if (b != nullptr) {
      std::memcpy(&others, &b[i], sizeof others);
      some *= others;
    }
    sums += __builtin_convertvector(some, Doubles);
  }
  double all = sums[0];
  for (; i < a.size(); ++i) all += b != nullptr ? a[i] * b[i] : a[i];
  for (size_t lane = 1; lane < kLanes; ++lane) all += sums[lane];
  return all;
}

LAGGARD_VECTORISED double add_products_of_doubles(std::span<const double> a, const double* b) {
  Doubles sums = {};
  size_t i = 0;
  for (Doubles some, others; i + kLanes <= a.size(); i += kLanes) {
    std::memcpy(&some, &a[i], sizeof some);
    std::memcpy(&others, &b[i], sizeof others);
    sums += some * others;
  }
  double all = sums[0];
  for (; i < a.size(); ++i) all += a[i] * b[i];
  for (size_t lane = 1; lane < kLanes; ++lane) all += sums[lane];
  return all;
}

LAGGARD_VECTORISED void add_floats(std::span<const float> line, float times,
                                   float* __restrict sums) {
  for (size_t i = 0; i < line.size(); ++i) sums[i] += times * line[i];
}

LAGGARD_VECTORISED void add_to_doubles(std::span<const float> line, double times,
                                       double* __restrict sums) {
  for (size_t i = 0; i < line.size(); ++i) sums[i] += times * line[i];
}

LAGGARD_VECTORISED void add_integers(std::span<const int64_t> line, float* __restrict sums) {
  for (size_t i = 0; i < line.size(); ++i) sums[i] += static_cast<float>(line[i]);
}

}  // namespace

double sum_of_floats(std::span<const float> values) { return add_products(values, nullptr); }

double dot_of_floats(std::span<const float> a, std::span<const float> b) {
  return add_products(a, b.data());
}

double dot_of_doubles(std::span<const double> a, std::span<const double> b) {
  return add_products_of_doubles(a, b.data());
}

void add_line(std::span<const float> line, std::span<float> sums, float times) {
  add_floats(line, times, sums.data());
}

void add_line(std::span<const float> line, std::span<double> sums, double times) {
  add_to_doubles(line, times, sums.data());
}

void add_line(std::span<const int64_t> line, std::span<float> sums) {
  add_integers(line, sums.data());
}

// By their bits, eleven at a time.
void sort_times(std::span<float> values) {
  constexpr size_t kBits = 11;
  constexpr size_t kDigits = size_t{1} << kBits;
  if (values.size() < kDigits) return static_cast<void>(std::ranges::sort(values));
  const auto digit = [](float of, size_t place) {
    const auto bits = std::bit_cast<uint32_t>(of);
    return (bits >> 31 != 0 ? ~bits : bits | 1U << 31) >> kBits * place & (kDigits - 1);
  };
  std::array<std::array<uint32_t, kDigits>, 3> starts{};
  for (const float of : values) {
    for (size_t place = 0; place < starts.size(); ++place) ++starts[place][digit(of, place)];
  }
  std::vector<float> copy(values.begin(), values.end());
  std::span<float> from = copy;
  for (size_t place = 0; place < starts.size(); ++place, std::swap(from, values)) {
    std::exclusive_scan(starts[place].begin(), starts[place].end(), starts[place].begin(), 0U);
    for (const float of : from) values[starts[place][digit(of, place)]++] = of;
  }
}

float smallest(std::span<const float> values) { return std::bit_cast<float>(least_bits(values)); }

float largest(std::span<const float> values) { return std::bit_cast<float>(most_bits(values)); }

std::vector<float> medians_across(std::vector<std::vector<float>>& lines, double share) {
  if (lines.empty()) return {};
  const auto wanted = static_cast<size_t>(lines.size() * share);
  for (size_t low = 0; low <= wanted; ++low) {
    for (size_t other = low + 1; other < lines.size(); ++other)
      put_in_order(lines[low], lines[other].data());
  }
  return lines[wanted];
}

}  // namespace laggard::analysis
