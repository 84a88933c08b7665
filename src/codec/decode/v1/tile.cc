#include "codec/decode/v1/tile.h"

#include "codec/decode/frozen/regions.h"
#include "codec/decode/v1/arrivals.h"

namespace laggard::codec {
namespace {

// With the phase's own softness and weight, and moved to the tile's known mean.
void predict_phase(const Pass& pass, const Phase& phase) {
  const RegionFacts& facts = pass.tile.frame.region(phase.wait);
  const float weight = static_cast<float>(phase.weight) / kFullWeight;
  for (const size_t window : facts.live_windows) {
    const Line wait = pass.planes.predicted[window];
    predict_wait(pass.planes.clocks[window], phase, phase.softness_units() * facts.unit_ns, wait);
    const float shift_ns =
        pass.tile.mean_ns(window, phase.wait) - weight * (sum(wait) / wait.size());
    fill(wait, [=](size_t i) { return wait[i] * weight + shift_ns; });
  }
}

// Ranks that wait for the same neighbour lie diagonally to each other, or on its two sides.
// `reach` is that of the last wait for neighbours.
Place place_of_wait(const Phase& phase, uint32_t& reach) {
  Place place{.region = phase.wait, .on_clock = true, .ends_phase = true};
  if (!phase.distances.empty()) reach = place.reach = std::ranges::max(phase.distances);
  if (reach > 2) place.echoes = {reach - 1, reach + 1, place.reach > 0 ? 2 * reach : reach};
  return place;
}

}  // namespace

void read_values_v1(const Tile& tile, std::string_view stored, Output& out) {
  Channel channel(stored);
  Choices none;
  const Pass pass(tile, channel, none);
  if (tile.frame.windows() > 0) {
    const std::vector<Phase> phases = code_phases_and_factors(pass, Weights::kStored);
    LoadingCoder loadings(pass);
    RegionCoder regions(
        pass, [&](size_t region) { return loadings.code(region); }, &out);
    ArrivalReader arrivals(pass);
    uint32_t reach = 0;
    for (const Phase& phase : phases) {
      for (const size_t region : phase.members) regions.code_from_factors(region, true);
      if (out.complete()) return;
      arrivals.read(phase);
      predict_phase(pass, phase);
      regions.refine(place_of_wait(phase, reach));
    }
    regions.code_others(phases);
  }
  if (!out.complete()) channel.finish_reading();
}

void read_sums_v1(const Tile& tile, std::string_view stored, Grid& sums) {
  for (size_t region = 0; region < sums.regions(); ++region) {
    std::ranges::fill(sums.line(0, region), 0);
  }
  const TakeLine add = [&](size_t, size_t region, std::span<const int64_t> ns) {
    for_lanes(ns.size(), [=, sum = sums.line(0, region)](size_t i) { sum[i] += ns[i]; });
  };
  Output out(tile, {}, add);
  read_values_v1(tile, stored, out);
}

}  // namespace laggard::codec
