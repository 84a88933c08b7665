// The encoder's choice of a region's grain, once it has predicted the region.
#include <numeric>

#include "codec/encode/fits.h"

namespace laggard::codec {
namespace {

constexpr size_t kGuardSamples = 5;          // Windows.
constexpr float kAffordableMisses = 0.001F;  // The share of values that a guard may add to them.
constexpr float kLeastSteadyShare = 0.1F;    // Of a correction's cost, for an error that stays.
constexpr float kHeldShare = 0.7F;  // Of the allowance, as a held value is already a little off.

}  // namespace

// A fine timer shows within a few values. A coarse one has to hold for every value.
int64_t find_tick(const Tile& tile, const TileSource& source, size_t region) {
  const RegionFacts& facts = tile.frame.region(region);
  const auto least_ns = static_cast<int64_t>(facts.unit_ns / 2) + 2;
  int64_t tick_ns = 0;
  for (const size_t window : facts.live_windows) {
    int64_t before_ns = 0;
    for (const int64_t ns : source.exact(window, region)) {
      if (std::exchange(before_ns, ns) == ns || (tick_ns != 0 && ns % tick_ns == 0)) continue;
      tick_ns = std::gcd(tick_ns, ns);
      if (tick_ns < least_ns) return 0;
    }
  }
  return tick_ns;
}

// The finest floor that adds corrections to few values. Where small values jump about all the time,
// such jumps are noise and not worth their bytes. A steady error is cheaper: it is soon learned.
int choose_guard(const Pass& pass, const TileSource& source, size_t region) {
  const Frame& frame = pass.tile.frame;
  const auto& live = frame.region(region).live_windows;
  const auto samples = spread(live.size(), kGuardSamples);
  const float steady_share =
      between(1.0F * pass.factors.eras().size() / frame.windows(), kLeastSteadyShare, 1);
  const auto misses = [&](int guard) {
    float count = 0;
    for (const size_t position : samples) {
      const ConstLine predicted = pass.planes.predicted[live[position]];
      const ConstLine values = source.capped(live[position], region);
      const ConstLine before = source.capped(live[position - (position > 0)], region);
      const Allowance allowance =
          Lattice(frame.line(live[position], region), {.guard = guard}).allowance();
      count += sum_lanes(values.size(), [=](size_t i) {
        const float allowed = allowance(values[i]);
        const float weight = std::abs(values[i] - before[i]) > allowed ? 1 : steady_share;
        return std::abs(values[i] - greater(predicted[i], 0)) > allowed ? weight : 0;
      });
    }
    return count;
  };
  const float affordable = misses(0) + samples.size() * (1 + kAffordableMisses * pass.ranks());
  int guard = kMaxGuard;
  while (guard > 0 && misses(guard) > affordable) --guard;
  return guard;
}

// There a small value is predicted by the one before it.
int choose_stepwise_guard(const Tile& tile, const TileSource& source, size_t region) {
  const Frame& frame = tile.frame;
  const auto& live = frame.region(region).live_windows;
  if (live.empty() || tile.shape.regions[region].kind != RegionKind::kWork ||
      !tile.shape.bounds.ppm_of(region))
    return 0;
  const auto samples = spread(live.size(), kGuardSamples);
  const auto misses = [&](int guard) {
    float count = 0;
    for (const size_t position : samples) {
      const size_t window = live[position];
      const size_t other = live[position > 0 ? position - 1 : live.size() > 1];
      const ConstLine values = source.capped(window, region);
      const ConstLine before = source.capped(other, region);
      const float gain = frame.scale_ns(window, region) / frame.scale_ns(other, region);
      const Allowance allowance = Lattice(frame.line(window, region), {.guard = guard}).allowance();
      count += sum_lanes(values.size(), [=](size_t i) {
        const float allowed = allowance(values[i]);
        const bool jumps =
            other == window || std::abs(values[i] - gain * before[i]) > kHeldShare * allowed;
        return jumps && allowed < allowance.tolerance_ns ? 1.0F : 0.0F;
      });
    }
    return count;
  };
  const float affordable = samples.size() * (1 + kAffordableMisses * tile.ranks.count);
  int guard = 0;
  while (guard < kMaxGuard && misses(guard + 1) <= affordable) ++guard;
  return guard;
}

}  // namespace laggard::codec
