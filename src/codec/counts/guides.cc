#include "codec/counts/guides.h"

#include <numeric>

namespace laggard::codec::counts {

double mean_of(std::span<const double> numbers) {
  return std::accumulate(numbers.begin(), numbers.end(), 0.0) / static_cast<double>(numbers.size());
}

Numbers deviations(std::span<const int64_t> values, const Tally& tally, uint32_t all_ranks) {
  const double scale = tally.sum_ns > 0 ? all_ranks / static_cast<double>(tally.sum_ns) : 0;
  Numbers shares(values.size());
  for (size_t i = 0; i < values.size(); ++i) shares[i] = static_cast<double>(values[i]) * scale;
  const double mean = mean_of(shares);
  for (double& share : shares) share -= mean;
  return shares;
}

void GuideLines::fetch(std::span<const Outline> outlines, const DecodeTimes& decode_times) {
  TilePart part{.windows = {}, .regions = {}};
  for (const Outline& outline : outlines) {
    for (const Guide& guide : outline.guides) {
      part.regions.set(guide.region);
      part.windows |= outline.fresh;
    }
  }
  if (part.windows.none()) return;
  decode_times(part, [&](size_t window, size_t region, std::span<const int64_t> ns) {
    lines_[{window, region}] = deviations(ns, times_.at(window, region), shape_.tiling.ranks);
  });
}

Numbers GuideLines::hint(size_t window, std::span<const Guide> guides, size_t ranks) const {
  Numbers sum(ranks);
  for (const Guide& guide : guides) {
    const Numbers& own = line(window, guide.region);
    const double weight = static_cast<double>(guide.weight) * Guide::kUnit;
    for (size_t i = 0; i < ranks; ++i) sum[i] += weight * own[i];
  }
  return sum;
}

}  // namespace laggard::codec::counts
