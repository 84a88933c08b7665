#include "analysis/causes/levels.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Even and odd planes. But a sample's planes lie in a few blocks, and load that stays through one
// of those need not last, so there it is every other block.
std::vector<uint8_t> halves_of(const Replay& replay) {
  const bool by_block =
      !replay.sample.whole() && replay.moment(0).block != replay.moment(replay.planes() - 1).block;
  std::vector<uint8_t> halves = {0};
  for (size_t plane = 1; plane < replay.planes(); ++plane) {
    const bool apart = !replay.sample.whole() &&
                       (!by_block || replay.moment(plane).block != replay.moment(plane - 1).block);
    halves.push_back(halves.back() ^ (apart ? 1 : 0));
  }
  return halves;
}

}  // namespace

void deal(std::span<const float> weights, const Peers& peers, std::span<float> ns) {
  double even = 0;
  for (const uint32_t rank : peers.ranks) even += weights[rank];
  even /= peers.ranks.size();
  double shed_ns = 0;
  double room = 0;
  for (const uint32_t rank : peers.ranks) {
    const double share = weights[rank] > even && even > 0 ? 1 - even / weights[rank] : 0;
    shed_ns += share * ns[rank];
    ns[rank] -= static_cast<float>(share * ns[rank]);
    room += std::max(even - weights[rank], 0.0);
  }
  const double each_ns = room > 0 ? shed_ns / room : 0;
  for (const uint32_t rank : peers.ranks)
    ns[rank] += static_cast<float>(each_ns * std::max(even - weights[rank], 0.0));
}

Levels::Levels(const Replay& replay)
    : replay_(replay),
      halves_(halves_of(replay)),
      shares_(2 * replay.phase_count(), std::vector<float>(replay.sample.ranks())) {
  for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
    for (const Peers& peers : replay.groups)
      means_ns_.push_back(replay.over_run(
          [&](size_t plane) { return mean(gather(replay.sums(plane, phase), peers.few)); }));
  }
  for_each_plane(shares_.size(), [&](size_t i) { learn(i / 2, i % 2); });
  for (size_t phase = 0; !replay.sample.whole() && phase < replay.phase_count(); ++phase)
    discount_chance(phase);
}

void Levels::learn(size_t phase, size_t half) {
  std::vector<double> totals(replay_.sample.ranks());
  for (size_t plane = 0; plane < replay_.planes(); ++plane) {
    if (halves_[plane] != half) continue;
    const std::span<const float> sums = replay_.sums(plane, phase);
    const double weight = replay_.weights()[plane];
    for (size_t rank = 0; rank < sums.size(); ++rank) totals[rank] += weight * sums[rank];
  }
  for (const Peers& peers : replay_.groups) {
    const double mean_ns = mean(pick(totals, peers.ranks));
    for (const uint32_t rank : peers.ranks)
      shares_[2 * phase + half][rank] = mean_ns > 0 ? totals[rank] / mean_ns - 1 : 0;
  }
}

// A few steps' means hold much that would even out over the run. Each half keeps as much of its
// shares as the other bears out.
void Levels::discount_chance(size_t phase) {
  const std::array halves = {&shares_[2 * phase], &shares_[2 * phase + 1]};
  for (size_t group = 0; group < replay_.groups.size(); ++group) {
    const std::vector<uint32_t>& ranks = replay_.groups[group].ranks;
    const auto product = [&](size_t a, size_t b) {
      double sum = 0;
      for (const uint32_t rank : ranks) sum += (*halves[a])[rank] * (*halves[b])[rank];
      return sum;
    };
    const double common = std::max(product(0, 1), 0.0);
    const double variance = common * std::pow(mean_over_run_ns(phase, group), 2);
    for (const size_t half : {0, 1}) {
      const double kept = common > 0 ? std::min(common / product(half, half), 1.0) : 0;
      for (const uint32_t rank : ranks) (*halves[half])[rank] *= static_cast<float>(kept);
      lasting_variance_ += variance;
      seen_variance_ += kept * variance;
    }
  }
}

double Levels::even_ns(const Replay& replay, std::span<const double> weights) {
  return replay.play_ns(replay.pull(), weights, [&](size_t, size_t, std::span<float> sums) {
    for (const Peers& peers : replay.groups) {
      const auto mean_ns = static_cast<float>(mean(gather(sums, peers.ranks)));
      for (const uint32_t rank : peers.ranks) sums[rank] = mean_ns;
    }
  });
}

Saving Levels::saving(Weights kind) const {
  std::vector<std::vector<float>> weights(shares_.size(),
                                          std::vector<float>(replay_.sample.ranks()));
  for (size_t i = 0; i < weights.size(); ++i) {
    for (size_t phase = 0; phase < replay_.phase_count(); ++phase) {
      if (kind == Weights::kOneForEachPhase && phase != i / 2) continue;
      for (size_t group = 0; group < replay_.groups.size(); ++group) {
        for (const uint32_t rank : replay_.groups[group].ranks)
          weights[i][rank] += (1 + shares(phase, i)[rank]) * mean_over_run_ns(phase, group);
      }
    }
  }
  const Replay::Times dealt = replay_.play([&](size_t plane, size_t phase, std::span<float> sums) {
    for (const Peers& peers : replay_.groups)
      deal(weights[2 * phase + 1 - halves_[plane]], peers, sums);
  });
  // A sample's few steps tell only a share of the levels. To make up for more would magnify noise.
  const double seen = lasting_variance_ > 0 ? std::max(seen_variance_ / lasting_variance_, 0.5) : 1;
  Saving saving = replay_.saving(replay_.play(), dealt);
  saving.ns /= seen;
  return saving;
}

std::vector<double> Levels::excess_ns() const {
  std::vector<double> excess(replay_.sample.ranks());
  for (size_t phase = 0; phase < replay_.phase_count(); ++phase) {
    for (size_t group = 0; group < replay_.groups.size(); ++group) {
      const double mean_ns = mean_over_run_ns(phase, group) / replay_.series.saved_steps;
      for (const uint32_t rank : replay_.groups[group].ranks)
        excess[rank] +=
            std::max(shares(phase, 0)[rank] + shares(phase, 1)[rank], 0.0F) / 2 * mean_ns;
    }
  }
  return excess;
}

}  // namespace laggard::analysis
