#include "analysis/patterns/statistics.h"

#include <bit>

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

}  // namespace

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
