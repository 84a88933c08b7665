#include "codec/encode/mode_fit.h"

#include <cmath>

#include "codec/encode/grain_fit.h"
#include "codec/encode/wait_fit.h"

namespace laggard::codec {
namespace {

constexpr size_t kRun = 4;      // Windows in a row that a sample looks at.
constexpr size_t kSamples = 4;  // For each region.
// In tolerances: a spike or a dip stands out this far from both its neighbours in time.
constexpr float kStandsOut = 0.7F;
// A step is a change of a tolerance, beside which the changes before and after it are this small.
constexpr float kCalmBesideAStep = 0.4F;

// Noise is the share of values that are spikes or dips. Below the first, the wavelet mode wins.
// Above the second the two tie, and the stepwise mode is faster.
constexpr float kLeastNoise = 0.015F;
constexpr float kAllNoise = 0.4F;
// Between them it wins on the noise of real machines, which has fewer dips than spikes.
constexpr float kMostDips = 0.85F;
// In a small tile the lists take the spikes, and factors have too few ranks to pay for themselves.
constexpr uint32_t kSmallTile = 48;
// It may lose where loads move, or with little to learn from.
constexpr float kMostSteps = 0.3F;  // Of the spikes and dips.
constexpr size_t kLeastWindows = 40;
constexpr float kLeastEvents = 1000;

// Counts, scaled up from the sample to the tile.
struct Events {
  float values = 0;
  float spikes = 0;
  float dips = 0;
  float steps = 0;
};

void count_events(const Tile& tile, const TileSource& source, size_t region,
                  std::span<const uint8_t> run, float weight, Events& events) {
  const float per_tolerance =
      tile.frame.scale_ns(run[2], region) / (tile.frame.line(run[2], region).tolerance_ns + 1);
  const auto line = [&](size_t window) {
    return [values = source.capped(window, region), mean_ns = tile.mean_ns(window, region),
            factor = per_tolerance / tile.frame.scale_ns(window, region)](size_t i) {
      return (values[i] - mean_ns) * factor;
    };
  };
  const auto early = line(run[0]);
  const auto before = line(run[1]);
  const auto now = line(run[2]);
  const auto after = line(run[3]);
  const auto count = [&](auto test) {
    return weight * sum_lanes(tile.ranks.count, [=](size_t i) { return test(i) ? 1.0F : 0.0F; });
  };
  events.values += weight * tile.ranks.count;
  events.spikes +=
      count([=](size_t i) { return now(i) > greater(before(i), after(i)) + kStandsOut; });
  events.dips += count([=](size_t i) { return now(i) < lesser(before(i), after(i)) - kStandsOut; });
  events.steps += count([=](size_t i) {
    const float beside = std::abs(before(i) - early(i)) + std::abs(after(i) - now(i));
    return std::abs(now(i) - before(i)) > greater(beside * (1 / kCalmBesideAStep), 1);
  });
}

// Each region is sampled at other windows, so that no period of the run can hide.
Events sample_events(const Tile& tile, const TileSource& source, bool with_waits) {
  Events events;
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    const std::span live = tile.frame.region(region).live_windows;
    const bool work = tile.shape.regions[region].kind == RegionKind::kWork;
    if (live.size() < kRun || !(work || with_waits)) continue;
    const size_t starts = live.size() - kRun + 1;
    const auto samples = spread(starts, kSamples);
    for (const size_t start : samples) {
      count_events(tile, source, region, live.subspan((start + region) % starts, kRun),
                   1.0F * live.size() / samples.size(), events);
    }
  }
  return events;
}

bool has_ticks(const Tile& tile, const TileSource& source) {
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    if (find_tick(tile, source, region) != 0) return true;
  }
  return false;
}

}  // namespace

// Waits jump about even in a quiet run, so a large tile is judged by its work. Only the wavelet
// mode makes use of a coarse timer, or of waits that follow from the work.
std::optional<Mode> choose_mode(const Tile& tile, const TileSource& source) {
  const bool small = tile.ranks.count <= kSmallTile;
  const Events events = sample_events(tile, source, small);
  const float noise = events.spikes + events.dips;
  if (noise <= kLeastNoise * events.values) return Mode::kWavelet;
  if (has_ticks(tile, source)) return std::nullopt;
  if (noise > kAllNoise * events.values) return Mode::kStepwise;
  if (!fit_phases(tile, source).empty()) return Mode::kWavelet;
  const bool even = !small && events.dips > kMostDips * events.spikes;
  const bool little = tile.frame.windows() < kLeastWindows || noise < kLeastEvents;
  if (even || little || events.steps > kMostSteps * noise) return std::nullopt;
  return Mode::kStepwise;
}

}  // namespace laggard::codec
