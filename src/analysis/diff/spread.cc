#include "analysis/diff/spread.h"

#include <boost/math/distributions/students_t.hpp>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Of calling like runs faster or slower. A nightly test then fails by chance twice a year.
constexpr double kRisk = 0.01;
// Runs that agree to the last digit still show no smaller change than this.
constexpr double kLeastChange = 0.005;
// With three runs in all, Student's t is 64 and would excuse a doubling. So a plain change is sure
// if it is also so many times the widest range within a side.
constexpr double kSureRanges = 4;
// A run is disturbed if it lies so many deviations of the other runs above the rest of its side,
// and by at least this share.
constexpr double kDisturbedDeviations = 4;
constexpr double kLeastDisturbance = 0.05;

using Logs = std::array<std::vector<double>, 2>;

double freedom_of(const Logs& logs) {
  return static_cast<double>(logs[0].size() + logs[1].size()) - 2;
}

// Of a run from the mean of its side.
double deviation_of(const Logs& logs) {
  return std::sqrt((covariation(logs[0], logs[0]) + covariation(logs[1], logs[1])) /
                   freedom_of(logs));
}

Logs without(Logs logs, Spread::Disturbed one) {
  logs[one.side].erase(logs[one.side].begin() + static_cast<ptrdiff_t>(one.run));
  return logs;
}

// A neighbour only ever makes a run slower. Three runs must be left to show what is usual.
std::optional<Spread::Disturbed> find_disturbed(const Logs& logs) {
  for (size_t side = 0; side < logs.size() && freedom_of(logs) > 1; ++side) {
    if (logs[side].size() == 1) continue;
    const size_t run = std::ranges::max_element(logs[side]) - logs[side].begin();
    const Logs rest = without(logs, {side, run});
    if (logs[side][run] - mean(rest[side]) >
        std::max(kLeastDisturbance, kDisturbedDeviations * deviation_of(rest)))
      return {{side, run}};
  }
  return std::nullopt;
}

}  // namespace

Spread::Spread(std::array<std::vector<double>, 2> ns, double plain_change) {
  Logs logs = std::move(ns);
  for (std::vector<double>& side : logs) {
    for (double& time : side) time = std::log(std::max(time, 1.0));
  }
  disturbed = find_disturbed(logs);
  if (disturbed) logs = without(logs, *disturbed);
  double weight = 0, range = 0;
  for (size_t side = 0; side < logs.size(); ++side) {
    mean_ns[side] = std::exp(mean(logs[side]));
    weight += 1.0 / logs[side].size();
    range = std::max(range, std::ranges::max(logs[side]) - std::ranges::min(logs[side]));
  }
  const double by_chance =
      boost::math::quantile(boost::math::students_t(freedom_of(logs)), 1 - kRisk / 2) *
      std::sqrt(weight) * deviation_of(logs);
  allowance = std::max(
      kLeastChange,
      std::min(std::expm1(by_chance), std::max(plain_change, std::expm1(kSureRanges * range))));
}

std::string_view Spread::verdict() const {
  if (mean_ns[1] > (1 + allowance) * mean_ns[0]) return "slower";
  return mean_ns[0] > (1 + allowance) * mean_ns[1] ? "faster" : "same";
}

}  // namespace laggard::analysis
