#include "tree/fitting/noise.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

#include "model/error.h"
#include "model/vectorised.h"

namespace laggard::tree {
namespace {

constexpr std::array<uint32_t, 13> kLooserPpm = {25'000,  50'000,  75'000,  100'000, 125'000,
                                                 150'000, 175'000, 200'000, 250'000, 300'000,
                                                 400'000, 500'000, 700'000};
// Ranks are sampled in short runs: so many in all, within limits for each tile. More take longer
// and choose no better.
constexpr uint32_t kSampledRuns = 64;
constexpr uint32_t kLeastTileRuns = 2;
constexpr uint32_t kMostTileRuns = 16;
constexpr uint32_t kRunRanks = 8;

// A figure for each saved step, and then zeros up to a whole number of usual blocks.
using Series = std::vector<float>;
Series series_for(const GridSource& steps) {
  return Series((steps.windows() + kBlockSteps - 1) / kBlockSteps * kBlockSteps);
}

// One from each stretch of the tile, at a place that keeps no rhythm with the ranks of a host.
std::vector<RankRange> sample_of(const Tiling& tiling, RankRange tile) {
  const uint32_t count = std::clamp(kSampledRuns / tiling.tiles(), kLeastTileRuns, kMostTileRuns);
  if (tile.count <= count * kRunRanks) return {{0, tile.count}};
  std::vector<RankRange> runs;
  const uint32_t stretch = tile.count / count;
  for (uint32_t i = 0; i < count; ++i) {
    const double share = std::fmod((tiling.tile_of(tile.first) * count + i) * std::numbers::phi, 1);
    runs.push_back({i * stretch + static_cast<uint32_t>(share * (stretch - kRunRanks)), kRunRanks});
  }
  return runs;
}

// The price of saying which of so many values miss their tolerance, in which direction, and by how
// far. The surprises of those that are not there are zero.
LAGGARD_VECTORISED double bytes_of_misses(std::span<const Series> surprises_ns,
                                          const Series& tolerances_ns, double values) {
  std::array<float, kBlockSteps> per_ns{}, misses{}, far_bits{};
  for (size_t first = 0; first < tolerances_ns.size(); first += kBlockSteps) {
    for (size_t i = 0; i < kBlockSteps; ++i) per_ns[i] = 1 / (tolerances_ns[first + i] + 1);
    for (const Series& surprise_ns : surprises_ns) {
      for (size_t i = 0; i < kBlockSteps; ++i) {
        // A float's bits are about its logarithm.
        const int32_t size = std::bit_cast<int32_t>(surprise_ns[first + i] * per_ns[i]);
        misses[i] += static_cast<float>(size > std::bit_cast<int32_t>(1.0F));
        far_bits[i] +=
            0x1p-23F * static_cast<float>(std::max(size - std::bit_cast<int32_t>(2.0F), 0));
      }
    }
  }
  const double missed = std::reduce(misses.begin(), misses.end());
  if (missed == 0) return 0;
  const double chance = std::min(missed / values, 0.5);
  const double entropy = -chance * std::log2(chance) - (1 - chance) * std::log2(1 - chance);
  return (values * entropy + missed + std::reduce(far_bits.begin(), far_bits.end())) / 8;
}

// One region's values for the sampled ranks, as each one's level times each step's mean, and a
// rest. A reader who shares out a window by its steps' sums misses just that rest.
struct Sample {
  Sample(const BlockShape& shape, const Tallies& tallies, const GridSource& steps, size_t region,
         std::span<const RankRange> runs)
      : levels_ns(runs.size() * runs[0].count), rests_ns(levels_ns.size(), series_for(steps)) {
    Series means_ns = series_for(steps);
    float mean_ns = 0;
    std::vector<int64_t> line(levels_ns.size());
    for (size_t step = 0; step < steps.windows(); ++step) {
      // The lists hold whatever lies above tenth place.
      const Tally& tally = tallies.at(step, region);
      const int64_t ceiling_ns = tally.slowest().back().ns;
      __int128 sum_ns = tally.sum_ns;
      for (const RankValue& listed : tally.slowest()) sum_ns -= listed.ns - ceiling_ns;
      means_ns[step] = static_cast<float>(sum_ns) / shape.tiling.ranks;
      mean_ns += means_ns[step] / steps.windows();
      for (size_t i = 0; i < runs.size(); ++i)
        steps.read(step, region, runs[i].first,
                   std::span(line).subspan(i * kRunRanks, runs[i].count));
      for (size_t i = 0; i < line.size(); ++i) {
        rests_ns[i][step] = std::min(line[i], ceiling_ns);
        levels_ns[i] += rests_ns[i][step] / steps.windows();
      }
    }
    for (size_t i = 0; i < line.size() && mean_ns > 0; ++i) {
      const float load = levels_ns[i] / mean_ns;
      for (size_t step = 0; step < means_ns.size(); ++step)
        rests_ns[i][step] -= load * means_ns[step];
    }
  }

  // A rest that is much like the one before, as after a regrid, is no surprise. The first step
  // also bears how far the rank's level is from its neighbour's.
  std::vector<Series> surprises_ns() const {
    std::vector<Series> all_ns = rests_ns;
    for (size_t i = 0; i < rests_ns.size(); ++i) {
      const Series& rest_ns = rests_ns[i];
      all_ns[i][0] =
          std::abs(rest_ns[0] + levels_ns[i] - levels_ns[std::min(i ^ 1, levels_ns.size() - 1)]);
      for (size_t step = 1; step < rest_ns.size(); ++step) {
        all_ns[i][step] =
            std::min(std::abs(rest_ns[step]), std::abs(rest_ns[step] - rest_ns[step - 1]));
      }
    }
    return all_ns;
  }

  std::vector<float> levels_ns;
  std::vector<Series> rests_ns;
};

LAGGARD_VECTORISED void add_distances(std::span<const Series> rests_ns, const Series& per_ns,
                                      std::span<Series> distances) {
  for (Series shares : rests_ns) {
    for (size_t step = 0; step < shares.size(); ++step) shares[step] *= per_ns[step];
    for (size_t later = 0; later < distances.size(); ++later) {
      const float* __restrict const near = &shares[earliest_beside(later)];
      float* __restrict const sums = &distances[later][earliest_beside(later)];
      const float share = shares[later];
      for (size_t i = 0; i < kBlockSteps; ++i) sums[i] += (near[i] - share) * (near[i] - share);
    }
  }
}

void add_figures(google::protobuf::RepeatedField<float>& sum,
                 const google::protobuf::RepeatedField<float>& more) {
  const auto is_sound = [](float figure) { return std::isfinite(figure) && figure >= 0; };
  if (more.size() != sum.size() || !std::ranges::all_of(more, is_sound)) {
    throw Error("a measure of noise does not fit its block");
  }
  std::ranges::transform(sum, more, sum.begin(), std::plus{});
}

}  // namespace

std::vector<uint32_t> notches_from(uint32_t asked_ppm) {
  if (asked_ppm == 0) return {0};
  std::vector<uint32_t> notches = {asked_ppm};
  notches.insert(notches.end(), std::ranges::upper_bound(kLooserPpm, asked_ppm), kLooserPpm.end());
  notches.push_back(0);
  return notches;
}

wire::Noise measure_noise(const BlockShape& shape, const Tallies& tallies,
                          const GridSource& steps) {
  if (shape.widened()) throw Error("noise is measured in single steps");
  const std::vector<RankRange> runs = sample_of(shape.tiling, steps.ranks());
  const double sampled = runs.size() * runs[0].count, weight = steps.ranks().count / sampled;
  std::vector<int64_t> maxima_ns(steps.windows());
  Series per_ns = series_for(steps);
  for (size_t step = 0; step < steps.windows(); ++step) {
    maxima_ns[step] = tallies.max_ns(shape, step);
    per_ns[step] = 1 / static_cast<float>(maxima_ns[step] + 1);
  }

  wire::Noise noise;
  std::vector<Series> distances(steps.windows(), series_for(steps));
  Series tolerances_ns = series_for(steps);
  for (size_t region = 0; region < steps.regions(); ++region) {
    const Sample sample(shape, tallies, steps, region, runs);
    const std::vector<Series> surprises_ns = sample.surprises_ns();
    add_distances(sample.rests_ns, per_ns, distances);
    std::optional<double> bytes;
    for (const uint32_t ppm : notches_from(shape.bounds.region_ppm.value_or(0))) {
      const Series before_ns = tolerances_ns;
      const ErrorBounds bounds = {shape.bounds.window_ppm, std::nullopt, {ppm}};
      for (size_t step = 0; step < steps.windows(); ++step) {
        const int64_t max_ns = tallies.at(step, region).max_ns();
        tolerances_ns[step] = static_cast<float>(bounds.tolerance(0, maxima_ns[step], max_ns));
      }
      // In a large region the window's bound is the tighter one.
      if (!bytes || tolerances_ns != before_ns)
        bytes = bytes_of_misses(surprises_ns, tolerances_ns, sampled * steps.windows());
      noise.add_bytes(weight * *bytes);
    }
  }
  for (size_t later = 0; later < steps.windows(); ++later) {
    for (size_t step = 0; step < later; ++step)
      noise.add_unlikeness(weight * distances[later][step]);
  }
  return noise;
}

wire::Noise without_sums(wire::Noise noise, const BlockShape& shape, const Tallies& tallies) {
  for (size_t later = 0; later < tallies.planes(); ++later) {
    for (size_t step = earliest_beside(later); step < later; ++step) {
      const auto max_ns = static_cast<double>(
          std::min(tallies.max_ns(shape, step), tallies.max_ns(shape, later)) + 1);
      float& unlikeness = noise.mutable_unlikeness()->at(pair_of(step, later));
      for (size_t region = 0; region < tallies.regions(); ++region) {
        const __int128 more_ns = tallies.at(later, region).sum_ns - tallies.at(step, region).sum_ns;
        unlikeness += std::pow(static_cast<double>(more_ns) / max_ns, 2) / shape.tiling.ranks;
      }
    }
  }
  return noise;
}

wire::Noise no_noise(const BlockShape& shape) {
  const size_t notches = notches_from(shape.bounds.region_ppm.value_or(0)).size();
  wire::Noise noise;
  noise.mutable_bytes()->Resize(static_cast<int>(shape.regions.size() * notches), 0);
  noise.mutable_unlikeness()->Resize(pair_of(0, shape.windows.size()), 0);
  return noise;
}

void add_noise(wire::Noise& sum, const wire::Noise& more) {
  add_figures(*sum.mutable_bytes(), more.bytes());
  add_figures(*sum.mutable_unlikeness(), more.unlikeness());
}

}  // namespace laggard::tree
