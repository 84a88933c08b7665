#include "codec/decode/frozen/frame.h"

#include "codec/decode/frozen/channel.h"

namespace laggard::codec {
namespace {

constexpr int64_t kMaxWindowNs = (kMaxStepNs + 1) * kBlockSteps;
// The coarse band keeps means to this part of a tolerance, but no finer than the second part of
// tenth place. Total work has no tolerance of its own, so it gets a part of its mean.
constexpr int64_t kCoarsePartOfTolerance = 6;
constexpr int64_t kCoarsePartOfCeiling = 1024;
constexpr int64_t kTolerancePartOfTotalWork = 12;
constexpr int kCoarseBits = 28;  // Of a coefficient.
constexpr int kUnitBits = 16;    // A line spans no more of its region's units.
// A low quantile over the windows, since a spike raises its window's tolerance.
constexpr double kTypical = 0.25;
constexpr float kMostGain = 64;

LineFacts read_tally(const Tally& tally, uint32_t ranks, int64_t limit_ns) {
  if (tally.listed != std::min(ranks, kSlowest)) malformed("a list has the wrong length");
  LineFacts line;
  line.max_ns = tally.max_ns();
  line.ceiling_ns = ranks > kSlowest ? tally.slowest().back().ns : 0;
  __int128 capped_ns = std::max<__int128>(tally.sum_ns, 0);
  for (const RankValue& entry : tally.slowest()) {
    if (entry.ns < 0 || entry.ns > limit_ns || entry.rank >= ranks) malformed("a list is invalid");
    if (entry.ns > line.max_ns) malformed("a list is out of order");
    capped_ns -= std::max<__int128>(static_cast<__int128>(entry.ns) - line.ceiling_ns, 0);
  }
  line.mean_ns = static_cast<int64_t>(std::clamp<__int128>(capped_ns / ranks, 0, line.ceiling_ns));
  return line;
}

}  // namespace

Frame::Frame(const BlockShape& shape, const Tallies& tallies)
    : windows_(shape.windows.size()),
      lines_(windows_ * (shape.regions.size() + 1)),
      regions_(shape.regions.size() + 1) {
  if (!shape.tiling.valid() || windows_ > kMaxBlockWindows || regions() > kMaxRegions ||
      tallies.planes() != windows_ || tallies.regions() != regions()) {
    malformed("the tallies do not fit the block");
  }
  for (size_t window = 0; window < windows_; ++window) {
    const int64_t window_max = std::max<int64_t>(tallies.max_ns(shape, window), 0);
    for (size_t region = 0; region < regions(); ++region) {
      const Tally& tally = tallies.at(window, region);
      lines_[region * windows_ + window] = read_tally(tally, shape.tiling.ranks, kMaxWindowNs);
    }
    for (size_t region = 0; region < regions(); ++region) {
      const int64_t region_max = tallies.at(window, region).max_ns();
      LineFacts& line = lines_[region * windows_ + window];
      line.tolerance_ns = std::clamp<int64_t>(
          shape.bounds.tolerance(region, window_max, region_max), 0, window_max);
    }
    LineFacts& total = lines_[total_work() * windows_ + window];
    total = read_tally(tallies.total_work(window), shape.tiling.ranks, kMaxTallyNs);
    total.tolerance_ns = total.mean_ns / kTolerancePartOfTotalWork;
  }
  for (size_t region = 0; region <= regions(); ++region) {
    describe_region(region, region < regions() && shape.regions[region].kind == RegionKind::kWork);
  }
}

int64_t Frame::coarse_slack_ns(size_t window, size_t region) const {
  const LineFacts& facts = line(window, region);
  return std::max(facts.tolerance_ns / kCoarsePartOfTolerance,
                  facts.ceiling_ns / kCoarsePartOfCeiling);
}

// Work that takes twice as long on average differs twice as much between ranks. A wait does not
// scale: one late process adds the same time to everyone's.
void Frame::describe_region(size_t region, bool scales) {
  RegionFacts& facts = regions_[region];
  std::vector<int64_t> means;
  std::vector<int64_t> tolerances;
  std::vector<int64_t> slacks;
  int64_t highest = 0;
  for (size_t window = 0; window < windows_; ++window) {
    const LineFacts& one = line(window, region);
    if (!one.live()) continue;
    facts.live_windows.push_back(window);
    means.push_back(one.mean_ns + 1);
    tolerances.push_back(std::max(one.tolerance_ns, one.ceiling_ns >> kUnitBits));
    slacks.push_back(coarse_slack_ns(window, region));
    highest = std::max(highest, one.ceiling_ns);
  }
  if (means.empty()) return;
  facts.coarse_step_ns = std::max(quantile(slacks, kTypical), (highest >> kCoarseBits) + 1);
  facts.unit_ns = static_cast<float>(quantile(tolerances, kTypical)) + 0.5F;
  const auto usual = static_cast<float>(quantile(means, 0.5));
  for (const size_t window : facts.live_windows) {
    LineFacts& one = lines_[region * windows_ + window];
    one.gain =
        scales ? std::clamp(static_cast<float>(one.mean_ns + 1) / usual, 1 / kMostGain, kMostGain)
               : 1;
  }
}

}  // namespace laggard::codec
