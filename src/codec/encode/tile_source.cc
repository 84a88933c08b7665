#include "codec/encode/tile_source.h"

#include <cmath>

#include "model/prefetch.h"

namespace laggard::codec {
namespace {

// Noise is a low quantile over a few pairs of windows, to leave out pairs that straddle a regrid.
constexpr size_t kNoiseSamples = 11;
constexpr double kNoiseQuantile = 0.3;
constexpr size_t kLongestRhythm = 8;  // Windows, within which one of the same kind is looked for.
// A spike rises over its neighbours in time by a unit and this many standard deviations. It is cut
// to a share of that.
constexpr float kSpikeDeviations = 3;
constexpr float kKeptOfASpike = 0.75F;

// A line's values less its mean, in its region's units and at a gain of 1.
struct Normalized {
  ConstLine values;
  float mean_ns;
  float scale;

  float operator[](size_t i) const { return (values[i] - mean_ns) * scale; }
};

// Also adds the capped values to `level` and a share of the uncapped ones to `total`. Returns the
// sum of `capped`. Narrow integers convert in vectors everywhere.
template <typename Exact>
float convert(std::span<const Exact> exact, float ceiling_ns, Line capped, Line level, float share,
              Line total) {
  return sum_lanes(exact.size(), [=](size_t i) {
    const auto value = static_cast<float>(static_cast<std::make_signed_t<Exact>>(exact[i]));
    const float kept = lesser(value, ceiling_ns);
    capped[i] = kept;
    level[i] += kept;
    total[i] += share * value;
    return kept;
  });
}

// The first of `later` in which the same regions run, or else the very first. A region that runs
// now and then changes the waits after it, and that is no noise.
size_t next_of_its_kind(const Frame& frame, size_t window, std::span<const uint8_t> later) {
  for (const size_t other : later.first(std::min(later.size(), kLongestRhythm))) {
    size_t region = 0;
    while (region < frame.regions() &&
           frame.line(window, region).live() == frame.line(other, region).live())
      ++region;
    if (region == frame.regions()) return other;
  }
  return later.front();
}

}  // namespace

Bands TileSource::load(const BlockShape& shape, const Frame& frame, const GridSource& windows) {
  if (windows.windows() != frame.windows() || windows.regions() != frame.regions() ||
      windows.ranks().count == 0) {
    throw Error("a tile's values do not fit their block");
  }
  grid_ = &windows;
  const uint32_t ranks = windows.ranks().count;
  exact_.resize(ranks);
  narrow_.resize(ranks);
  lines_.reshape(frame.regions() * frame.windows(), ranks);
  total_.reshape(1, ranks);
  levels_.reshape(frame.regions(), ranks);
  for (size_t region = 0; region < frame.regions(); ++region) std::ranges::fill(levels_[region], 0);
  const auto groups = groups_of(frame, {0, ranks}, frame.total_work());
  std::vector<std::vector<float>> means_ns(frame.regions() + 1);
  for (size_t window = 0; window < frame.windows(); ++window) {
    std::ranges::fill(total_[0], 0);
    for (size_t region = 0; region < frame.regions(); ++region) {
      const LineFacts& facts = frame.line(window, region);
      const float share = shape.regions[region].kind == RegionKind::kWork ? 1 : 0;
      const Line line = lines_[window * frame.regions() + region];
      const Line level = levels_[region];
      if (region + 1 < frame.regions()) {
        windows.prefetch(window, region + 1);
        prefetch(lines_[window * frame.regions() + region + 1]);
        prefetch(std::span(&frame.line(window, region + 1), 1));
      }
      const auto take = [&](auto values) {
        return convert(values, facts.ceiling_ns, line, level, share, total_[0]);
      };
      float sum_ns = 0;
      // Nothing needs a wait that its list holds whole.
      if (facts.live() || (share != 0 && facts.max_ns > 0)) {
        const bool narrow =
            facts.max_ns <= INT32_MAX && windows.read_narrow(window, region, narrow_);
        sum_ns = narrow ? take(std::span<const uint32_t>(narrow_)) : take(exact(window, region));
      }
      means_ns[region].push_back(sum_ns / ranks);
    }
    const auto ceiling_ns = static_cast<float>(frame.line(window, frame.total_work()).ceiling_ns);
    for (const RankRange group : groups) {
      const ConstLine part = total_[0].subspan(group.first, group.count);
      const auto capped = [=](size_t i) { return lesser(part[i], ceiling_ns); };
      means_ns.back().push_back(sum_lanes(group.count, capped) / group.count);
    }
  }

  Bands bands;
  noise_.assign(frame.regions(), 0);
  for (size_t region = 0; region < frame.regions(); ++region) {
    measure_noise(frame, region, means_ns[region]);
    bands.push_back(quantize_means(frame, region, 1, means_ns[region]));
  }
  bands.push_back(quantize_means(frame, frame.total_work(), groups.size(), means_ns.back()));
  return bands;
}

void TileSource::add_uncapped(const Tile& tile, size_t window, size_t region, Line sum) const {
  const LineFacts& line = tile.frame.line(window, region);
  if (line.live()) add_scaled(sum, 1, capped(window, region));
  for (const auto [rank, ns] : tile.tallies.at(window, region).slowest()) {
    if (tile.ranks.contains(rank)) sum[rank - tile.ranks.first] += ns - line.ceiling_ns;
  }
}

void TileSource::measure_noise(const Frame& frame, size_t region, std::span<const float> means_ns) {
  const auto& live = frame.region(region).live_windows;
  if (live.size() < 2) return;
  const auto normalized = [&](size_t window) {
    return Normalized{capped(window, region), means_ns[window], 1 / frame.scale_ns(window, region)};
  };
  std::vector<float> changes;
  for (const size_t position : spread(live.size() - 1, kNoiseSamples)) {
    const Normalized a = normalized(live[position]);
    const Normalized b =
        normalized(next_of_its_kind(frame, live[position], std::span(live).subspan(position + 1)));
    const size_t ranks = a.values.size();
    changes.push_back(sum_lanes(ranks, [=](size_t i) { return std::abs(a[i] - b[i]); }) / ranks);
  }
  constexpr float kMeanDifferenceOfGaussians = 1.128F;
  noise_[region] = quantile(changes, kNoiseQuantile) / kMeanDifferenceOfGaussians;
}

void TileSource::pattern(const Tile& tile, size_t region, size_t position, Line out) const {
  const auto& live = tile.frame.region(region).live_windows;
  const auto normalized = [&](size_t at) {
    const size_t window = live[at];
    return Normalized{capped(window, region), tile.mean_ns(window, region),
                      1 / tile.frame.scale_ns(window, region)};
  };
  const size_t last = live.size() - 1;
  const Normalized now = normalized(position);
  const Normalized before = normalized(position > 0 ? position - 1 : std::min<size_t>(1, last));
  const Normalized after = normalized(position < last ? position + 1 : last - (last > 0));
  // At the block's ends only the size of the whole line's change tells a regrid from spikes.
  const auto change = [=](size_t i) { return std::abs(now[i] - before[i]); };
  const bool at_end = position == 0 || position == last;
  const float noise = at_end ? sum_lanes(out.size(), change) / out.size() : noise_[region];
  const float margin = 1 + kSpikeDeviations * noise;
  for_lanes(out.size(), [=](size_t i) {
    const float usual = greater(before[i], after[i]);
    out[i] = now[i] > usual + margin ? usual + kKeptOfASpike * margin : now[i];
  });
}

std::vector<size_t> spread(size_t size, size_t count) {
  std::vector<size_t> positions(std::min(size, count));
  for (size_t i = 0; i < positions.size(); ++i) {
    positions[i] = (2 * i + 1) * size / (2 * positions.size());
  }
  return positions;
}

}  // namespace laggard::codec
