#include "tree/fitting/noise.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>
#include <utility>

#include "model/error.h"
#include "model/vectorised.h"

namespace laggard::tree {
namespace {

constexpr std::array<uint32_t, 13> kLooserPpm = {25'000,  50'000,  75'000,  100'000, 125'000,
                                                 150'000, 175'000, 200'000, 250'000, 300'000,
                                                 400'000, 500'000, 700'000};
// Of each tile. More take longer and choose no better.
constexpr uint32_t kSampledRanks = 128;

using Series = std::array<float, kBlockSteps>;  // A figure for each saved step.

// One from each stretch of the tile, at a place that keeps no rhythm with the ranks of a host.
std::vector<uint32_t> sample_of(uint32_t ranks) {
  std::vector<uint32_t> places(std::min(ranks, kSampledRanks));
  for (uint32_t i = 0; i < places.size(); ++i) {
    places[i] = static_cast<uint32_t>((i + std::fmod(i * std::numbers::phi, 1)) * ranks /
                                      static_cast<double>(places.size()));
  }
  return places;
}

// The price of saying which values miss their tolerance, in which direction, and by how far.
class Misses {
 public:
  void note(float surprise_ns, float tolerance_ns) {
    ++values_;
    if (surprise_ns <= tolerance_ns) return;
    ++misses_;
    if (surprise_ns > 2 * tolerance_ns) far_bits_ += std::log2(surprise_ns / (2 * tolerance_ns));
  }

  double bytes() const {
    if (misses_ == 0) return 0;
    const double chance = std::min(static_cast<double>(misses_) / values_, 0.5);
    const double entropy = -chance * std::log2(chance) - (1 - chance) * std::log2(1 - chance);
    return (values_ * entropy + misses_ + far_bits_) / 8;
  }

 private:
  uint32_t values_ = 0;
  uint32_t misses_ = 0;
  float far_bits_ = 0;
};

// One region's values for the sampled ranks, as each one's level times each step's mean, and a
// rest. A reader who shares out a window by its steps' sums misses just that rest.
struct Sample {
  Sample(const BlockShape& shape, const Tallies& tallies, const GridSource& steps, size_t region,
         std::span<const uint32_t> places)
      : levels_ns(places.size()), rests_ns(places.size()) {
    Series means_ns{};
    float mean_ns = 0;
    std::vector<int64_t> line(steps.ranks().count);
    for (size_t step = 0; step < steps.windows(); ++step) {
      // The lists hold whatever lies above tenth place.
      const Tally& tally = tallies.at(step, region);
      const int64_t ceiling_ns = tally.slowest().back().ns;
      __int128 sum_ns = tally.sum_ns;
      for (const RankValue& listed : tally.slowest()) sum_ns -= listed.ns - ceiling_ns;
      means_ns[step] = static_cast<float>(sum_ns) / shape.tiling.ranks;
      mean_ns += means_ns[step] / steps.windows();
      steps.read(step, region, 0, line);
      for (size_t i = 0; i < places.size(); ++i) {
        rests_ns[i][step] = std::min(line[places[i]], ceiling_ns);
        levels_ns[i] += rests_ns[i][step] / steps.windows();
      }
    }
    for (size_t i = 0; i < places.size() && mean_ns > 0; ++i) {
      const float load = levels_ns[i] / mean_ns;
      for (size_t step = 0; step < kBlockSteps; ++step) rests_ns[i][step] -= load * means_ns[step];
    }
  }

  // A rest that is much like the one before, as after a regrid, is no surprise.
  double step_bytes(std::span<const float> tolerances_ns) const {
    Misses misses;
    for (const Series& rest_ns : rests_ns) {
      float before_ns = 0;
      for (size_t step = 0; step < tolerances_ns.size(); ++step) {
        const float change_ns = rest_ns[step] - std::exchange(before_ns, rest_ns[step]);
        misses.note(std::min(std::abs(rest_ns[step]), std::abs(change_ns)), tolerances_ns[step]);
      }
    }
    return misses.bytes();
  }

  double level_bytes(std::span<const float> tolerances_ns) const {
    const auto mean_of = [](std::span<const float> ns) {
      return std::accumulate(ns.begin(), ns.end(), 0.0F) / ns.size();
    };
    const float mean_ns = mean_of(levels_ns), tolerance_ns = mean_of(tolerances_ns);
    Misses misses;
    for (const float level_ns : levels_ns) misses.note(std::abs(level_ns - mean_ns), tolerance_ns);
    return misses.bytes();
  }

  std::vector<float> levels_ns;
  std::vector<Series> rests_ns;
};

LAGGARD_VECTORISED void add_distances(std::span<const Series> rests_ns, const Series& per_ns,
                                      std::span<Series> distances) {
  for (Series shares : rests_ns) {
    for (size_t step = 0; step < kBlockSteps; ++step) shares[step] *= per_ns[step];
    for (size_t later = 0; later < distances.size(); ++later) {
      for (size_t step = 0; step < kBlockSteps; ++step) {
        distances[later][step] += (shares[step] - shares[later]) * (shares[step] - shares[later]);
      }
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
  const std::vector<uint32_t> places = sample_of(steps.ranks().count);
  const double weight = static_cast<double>(steps.ranks().count) / places.size();
  std::vector<int64_t> maxima_ns(steps.windows());
  Series per_ns{};
  for (size_t step = 0; step < steps.windows(); ++step) {
    maxima_ns[step] = tallies.max_ns(shape, step);
    per_ns[step] = 1 / static_cast<float>(maxima_ns[step] + 1);
  }

  wire::Noise noise;
  std::vector<Series> distances(steps.windows());
  std::vector<float> tolerances_ns(steps.windows());
  for (size_t region = 0; region < steps.regions(); ++region) {
    const Sample sample(shape, tallies, steps, region, places);
    add_distances(sample.rests_ns, per_ns, distances);
    for (const uint32_t ppm : notches_from(shape.bounds.region_ppm.value_or(0))) {
      const ErrorBounds bounds = {shape.bounds.window_ppm, std::nullopt, {ppm}};
      for (size_t step = 0; step < steps.windows(); ++step) {
        const int64_t max_ns = tallies.at(step, region).max_ns();
        tolerances_ns[step] = static_cast<float>(bounds.tolerance(0, maxima_ns[step], max_ns) + 1);
      }
      noise.add_step_bytes(weight * sample.step_bytes(tolerances_ns));
      noise.add_level_bytes(weight * sample.level_bytes(tolerances_ns));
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
    for (size_t step = 0; step < later; ++step) {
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
  const auto zeros = [](size_t count) {
    const std::vector<float> values(count);
    return google::protobuf::RepeatedField<float>(values.begin(), values.end());
  };
  wire::Noise noise;
  *noise.mutable_step_bytes() = *noise.mutable_level_bytes() =
      zeros(shape.regions.size() * notches);
  *noise.mutable_unlikeness() = zeros(pair_of(0, shape.windows.size()));
  return noise;
}

void add_noise(wire::Noise& sum, const wire::Noise& more) {
  add_figures(*sum.mutable_step_bytes(), more.step_bytes());
  add_figures(*sum.mutable_level_bytes(), more.level_bytes());
  add_figures(*sum.mutable_unlikeness(), more.unlikeness());
}

}  // namespace laggard::tree
