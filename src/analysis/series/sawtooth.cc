// Recognises imbalance that grows until a regrid.
#include <algorithm>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/when.h"

namespace laggard::analysis {
namespace {

// A fall is at least this share of the work, this share of the level, and this many deviations.
constexpr double kLeastFall = 0.05;
constexpr double kLeastShareOfLevel = 0.3;
constexpr double kLeastDeviations = 4;
// A tooth regains this share of its fall.
constexpr double kLeastRegained = 0.4;
// And it keeps to a straight line, within this share of its rise.
constexpr double kMostOffLine = 0.15;
// A rise of this share of the usual fall, in one step, is no growth but new load.
constexpr double kLeap = 0.6;
// The teeth must cover a third of the series, and so many values.
constexpr size_t kLeastCovered = 9;

// The places at which the series falls by far more than it usually changes, and stays down.
std::vector<size_t> find_falls(std::span<const double> series) {
  const double least = std::max(kLeastFall, kLeastDeviations * jitter(series));
  std::vector<size_t> falls;
  for (size_t i = 2; i < series.size(); ++i) {
    const bool was_up = series[i - 2] - series[i] > least / 2;
    if (was_up && series[i - 1] - series[i] > std::max(least, kLeastShareOfLevel * series[i - 1]))
      falls.push_back(i);
  }
  return falls;
}

// Whether a stretch between two falls climbs, and not in one jump.
bool is_tooth(std::span<const double> series, double after_fall) {
  if (series.size() < 3) return false;
  const size_t part = std::max<size_t>(series.size() / 5, 1);
  const double start = median(series.first(part));
  const double end = median(series.last(part));
  const double halfway = median(series.subspan(part, series.size() - 2 * part));
  const double rise = end - start;
  std::vector<double> off_line;
  for (size_t i = 0; i < series.size(); ++i)
    off_line.push_back(series[i] - rise * i / (series.size() - part));
  return spread(off_line) < kMostOffLine * rise &&
         rise > std::max(kLeastFall / 2, kLeastRegained * (end - after_fall)) &&
         halfway > start + rise / 6 && halfway < end - rise / 6;
}

// Load that is dealt anew at each regrid has about as many of these as falls.
size_t count_leaps(std::span<const double> series, double least) {
  size_t leaps = 0;
  for (size_t i = 1; i + 1 < series.size(); ++i)
    leaps += std::min(series[i], series[i + 1]) - series[i - 1] > least ? 1 : 0;
  return leaps;
}

}  // namespace

std::optional<When> find_sawtooth(std::span<const double> over_mean,
                                  std::span<const uint64_t> steps) {
  std::vector<double> peaks;
  std::vector<double> drops;
  std::vector<uint64_t> lengths;
  size_t covered = 0;
  size_t first = 0;
  for (const size_t fall : find_falls(over_mean)) {
    if (is_tooth(over_mean.subspan(first, fall - first), over_mean[fall])) {
      peaks.push_back(over_mean[fall - 1]);
      drops.push_back(over_mean[fall - 1] - over_mean[fall]);
      lengths.push_back(steps[fall] - steps[first]);
      covered += fall - first;
    }
    first = fall;
  }
  if (peaks.size() < 2 || covered < std::max(over_mean.size() / 3, kLeastCovered) ||
      2 * count_leaps(over_mean, kLeap * median(drops)) > peaks.size())
    return std::nullopt;
  lengths.erase(lengths.begin());  // The run may begin part of the way up.
  return When{When::Shape::kSawtooth, all_but({}, over_mean.size()),
              static_cast<uint64_t>(median(lengths)), median(peaks)};
}

}  // namespace laggard::analysis
