#include "analysis/series/climbs.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A climb has at least so many moments, and is correlated so much with their order.
constexpr size_t kLeastMoments = 12;
constexpr double kStraight = 0.9;
// Its foot is this share of the height, and noise may have no more than the second.
constexpr double kFoot = 0.05;
constexpr double kMostNoise = 0.1;
// Spikes of up to so many moments are no part of it.
constexpr size_t kSpikeReach = 2;

}  // namespace

Climbs find_climbs(const Series& series) {
  if (series.moments.size() < 2 * kLeastMoments || series.in_ticks()) return {};
  const std::vector<double> raw = mapped(series.moments, [](const Moment& of) {
    return of.work.mean_ns / static_cast<double>(of.steps.count);
  });
  const std::vector<double> ns = despiked(raw, kSpikeReach);
  const auto [low_ns, high_ns] = std::ranges::minmax(ns);
  const double height_ns = high_ns - low_ns;
  if (height_ns < 2 * kLeastExcess * series.step_ns() || jitter(raw) > kMostNoise * height_ns)
    return {};

  Climbs found = {ns.size(), {}, std::vector<bool>(ns.size())};
  for (size_t first = 0, end = 1; first < ns.size(); first = end++) {
    while (end < ns.size() && 2 * (ns[end - 1] - ns[end]) < height_ns) ++end;
    const std::span own = std::span(ns).subspan(first, end - first);
    const double foot_ns = std::ranges::min(own) + kFoot * height_ns;
    const size_t rise = own.rend() - std::find_if(own.rbegin(), own.rend(),
                                                  [&](double of) { return of <= foot_ns; });
    const std::span climb = own.subspan(rise);
    const bool climbs = climb.size() >= kLeastMoments &&
                        correlation(climb, mapped(indexes(climb.size()),
                                                  [](size_t i) { return 1.0 * i; })) >= kStraight;
    // The run may end before the last has got far.
    const bool stays_low = end == ns.size() && 2 * (std::ranges::max(own) - low_ns) < height_ns;
    if (!climbs && !stays_low) return {};
    if (!climbs) break;
    std::fill_n(found.is_raised.begin() + static_cast<ptrdiff_t>(first + rise), climb.size(), true);
    // It took as long to get over the foot as its slope says.
    const auto in_foot = static_cast<size_t>(std::ceil(static_cast<double>(climb.size()) * kFoot *
                                                       height_ns / (climb.back() - foot_ns)));
    // Noise blurs that, so a climb that nearly reaches the last fall or the run's start begins
    // there.
    found.start =
        std::min(found.start, rise <= 2 * (in_foot + kSpikeReach) ? first : first + rise - in_foot);
    if (end < ns.size()) found.falls.push_back(end);
  }
  return found;
}

}  // namespace laggard::analysis
