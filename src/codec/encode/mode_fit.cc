#include "codec/encode/mode_fit.h"

#include <cmath>

#include "codec/encode/grain_fit.h"
#include "codec/encode/wait_fit.h"

namespace laggard::codec {
namespace {

constexpr size_t kSamples = 4;  // Windows of each region.
// In tolerances: a spike or a dip stands out this far from both its neighbours in time.
constexpr float kStandsOut = 0.7F;

// Noise is the share of values that are spikes or dips. With less than this, the wavelet mode wins.
constexpr float kLeastNoise = 0.015F;
// The stepwise mode wins on the noise of real machines, which has fewer dips than spikes. On even
// noise it may lose, but where nearly all is noise the two tie, and it is the faster.
constexpr float kMostDips = 0.72F;
constexpr float kAllNoise = 0.4F;
// In a small tile the lists take the spikes, and factors have too few ranks to pay for themselves.
constexpr uint32_t kSmallTile = 48;
// It may lose with little to learn from, or where regrids count for this much of the noise.
constexpr size_t kLeastWindows = 40;
constexpr float kLeastEvents = 1000;
constexpr float kMostRegridEnergy = 0.25F;
constexpr float kSudden = 10;  // A regrid changes loads by this many times the usual energy.
// Loads are compared with those this many ranks on, since shifts follow wider changes cheaply.
constexpr size_t kApart = 32;
static_assert(kApart < kSmallTile);

// Counts, scaled up from the sample to the tile.
struct Events {
  float values = 0;
  float spikes = 0;
  float dips = 0;
};

// In the middle one of three windows.
void count_events(const Tile& tile, const TileSource& source, size_t region,
                  std::span<const uint8_t> windows, float weight, Events& events) {
  const float per_tolerance = tile.frame.scale_ns(windows[1], region) /
                              (tile.frame.line(windows[1], region).tolerance_ns + 1);
  const auto line = [&](size_t window) {
    return [values = source.capped(window, region), mean_ns = tile.mean_ns(window, region),
            factor = per_tolerance / tile.frame.scale_ns(window, region)](size_t i) {
      return (values[i] - mean_ns) * factor;
    };
  };
  const auto before = line(windows[0]);
  const auto now = line(windows[1]);
  const auto after = line(windows[2]);
  const auto count = [&](auto test) {
    return weight * sum_lanes(tile.ranks.count, [=](size_t i) { return test(i) ? 1.0F : 0.0F; });
  };
  events.values += weight * tile.ranks.count;
  events.spikes +=
      count([=](size_t i) { return now(i) > greater(before(i), after(i)) + kStandsOut; });
  events.dips += count([=](size_t i) { return now(i) < lesser(before(i), after(i)) - kStandsOut; });
}

// Each region is sampled at other windows, so that no period of the run can hide.
Events sample_events(const Tile& tile, const TileSource& source, bool with_waits) {
  Events events;
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    const std::span live = tile.frame.region(region).live_windows;
    const bool work = tile.shape.regions[region].kind == RegionKind::kWork;
    if (live.size() < 3 || !(work || with_waits)) continue;
    const size_t starts = live.size() - 2;
    const auto samples = spread(starts, kSamples);
    for (const size_t start : samples) {
      count_events(tile, source, region, live.subspan((start + region) % starts, 3),
                   1.0F * live.size() / samples.size(), events);
    }
  }
  return events;
}

// How much the ranks' loads change for good in a few windows, as at a regrid: the mean square for
// each window, in tolerances. The mean over the regions has little of their noise, and noise adds
// nothing to a change times the longer change around it.
float regrid_energy(const Tile& tile, const TileSource& source) {
  const Frame& frame = tile.frame;
  thread_local Lines loads;
  loads.reshape(frame.windows() + 1, tile.ranks.count);
  const size_t pairs = tile.ranks.count - kApart;
  std::vector<size_t> regions;
  for (size_t region = 0; region < frame.regions(); ++region) {
    const bool always = frame.region(region).live_windows.size() == frame.windows();
    if (always && tile.shape.regions[region].kind == RegionKind::kWork) regions.push_back(region);
  }
  std::vector<ScaledLine> terms;
  std::vector<float> energies;
  for (size_t window = 0; window < frame.windows(); ++window) {
    terms.clear();
    for (const size_t region : regions) {
      terms.push_back(
          {1 / (frame.scale_ns(window, region) * regions.size()), source.capped(window, region)});
    }
    const Line load = loads[frame.windows()];
    std::ranges::fill(load, 0);
    add_terms(load, terms);
    fill(loads[window].first(pairs), [=](size_t i) { return load[i] - load[i + kApart]; });
    if (window < 3) continue;
    const auto lasting = [early = loads[window - 3], before = loads[window - 2],
                          now = loads[window - 1], after = loads[window]](size_t i) {
      return (now[i] - before[i]) * (after[i] - early[i]);
    };
    energies.push_back(sum_lanes(pairs, lasting) / (2 * pairs));
  }
  std::vector<float> sorted = energies;
  const float usual = kSudden * greater(quantile(sorted, 0.5), 0);
  float sudden = 0;
  for (const float energy : energies) sudden += greater(energy - usual, 0);
  return sudden / frame.windows();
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
  if (!fit_phases(tile, source).empty()) return Mode::kWavelet;
  if (tile.frame.windows() < kLeastWindows || noise < kLeastEvents) return std::nullopt;
  if (small) return Mode::kStepwise;
  const bool even = events.dips > kMostDips * events.spikes;
  if (even && noise < kAllNoise * events.values) return std::nullopt;
  if (regrid_energy(tile, source) * events.values > kMostRegridEnergy * noise) return std::nullopt;
  return Mode::kStepwise;
}

}  // namespace laggard::codec
