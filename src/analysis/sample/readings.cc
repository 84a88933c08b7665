#include "analysis/sample/readings.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/fit/noise.h"
#include "analysis/sample/sample.h"

namespace laggard::analysis {

std::vector<double> excess_by_quarter(std::span<const Reading> readings) {
  const size_t count = std::min<size_t>(readings.size(), 4);
  return mapped(indexes(count), [&](size_t i) {
    const auto part =
        readings.first(readings.size() * (i + 1) / count).subspan(readings.size() * i / count);
    return excess_of(part) / mean_of(part, &Reading::unit) * mean_of(readings, &Reading::unit);
  });
}

bool is_steady(std::span<const Reading> readings) {
  const double least_ns = kBorneOut * excess_of(readings);
  return std::ranges::all_of(excess_by_quarter(readings),
                             [&](double ns) { return ns >= least_ns; });
}

bool has_holes(std::span<const Reading> readings) {
  const Readings ran =
      filtered(readings, [](const Reading& of) { return of.ns + of.peers_ns > 0; });
  const double excess_ns = excess_of(ran);
  return excess_ns > kDeviationsApart * jitter(mapped(ran, &Reading::excess_ns)) &&
         mean_of(ran, [&](const Reading& of) {
           return of.excess_ns() < kLargeLoss * excess_ns ? 1.0 : 0;
         }) > 1 - kNearlyWhole;
}

bool climbs(std::span<const Reading> readings) {
  const std::vector<double> quarters = excess_by_quarter(readings);
  const auto breaks = [&](double a, double b) {
    return b <= a || b - a > (1 - kBorneOut) * (quarters.back() - quarters[0]);
  };
  return readings.size() >= kFewestPlanes &&
         std::ranges::adjacent_find(quarters, breaks) == quarters.end();
}

}  // namespace laggard::analysis
