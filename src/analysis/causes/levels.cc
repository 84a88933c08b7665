#include "analysis/causes/levels.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// To make up for less would magnify noise.
constexpr double kLeastShareSeen = 0.5;

// Even and odd planes. But a sample's planes lie in a few blocks, and load that stays through one
// of those need not last, so there it is every other block.
std::vector<uint8_t> halves_of(const Replay& replay) {
  const bool by_block =
      !replay.sample.whole() && replay.moment(0).block != replay.moment(replay.planes() - 1).block;
  std::vector<uint8_t> halves = {0};
  for (size_t plane = 1; plane < replay.planes(); ++plane) {
    const bool apart = !by_block || replay.moment(plane).block != replay.moment(plane - 1).block;
    halves.push_back(halves.back() ^ (apart ? 1 : 0));
  }
  return halves;
}

}  // namespace

Levels::Levels(const Replay& replay)
    : replay_(replay),
      halves_(halves_of(replay)),
      means_(replay.planes() * replay.phase_count() * replay.groups.size()),
      shares_(2 * replay.phase_count(), std::vector<float>(replay.sample.ranks())) {
  for_each_plane(replay.planes(), [&](size_t plane) {
    for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
      for (size_t group = 0; group < replay.groups.size(); ++group)
        means_[place(plane, phase, group)] =
            mean(gather(replay.sums(plane, phase), replay.groups[group].ranks));
    }
  });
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

double Levels::share_seen() const {
  return lasting_variance_ > 0 ? std::max(seen_variance_ / lasting_variance_, kLeastShareSeen) : 1;
}

double Levels::mean_over_run_ns(size_t phase, size_t group) const {
  return replay_.over_run([&](size_t plane) { return means_[place(plane, phase, group)]; });
}

double Levels::even_ns(size_t plane) const {
  double ns = 0;
  for (size_t phase = 0; phase < replay_.phase_count(); ++phase)
    ns +=
        std::ranges::max(std::span(means_).subspan(place(plane, phase, 0), replay_.groups.size()));
  return ns;
}

std::vector<float> Levels::levelled(size_t plane, size_t phase) const {
  const std::span<const float> sums = replay_.sums(plane, phase);
  std::vector<float> line(sums.begin(), sums.end());
  const std::vector<float>& others = shares(phase, halves_[plane] + 1);
  for (size_t group = 0; group < replay_.groups.size(); ++group) {
    const auto mean_ns = static_cast<float>(means_[place(plane, phase, group)]);
    for (const uint32_t rank : replay_.groups[group].ranks) line[rank] -= others[rank] * mean_ns;
  }
  return line;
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

double Levels::heaviest_ns() const {
  double ns = 0;
  for (size_t phase = 0; phase < replay_.phase_count(); ++phase) {
    double heaviest = 0;
    double even = 0;
    for (size_t group = 0; group < replay_.groups.size(); ++group) {
      const auto least_share = [&](uint32_t rank) {
        return std::min(shares(phase, 0)[rank], shares(phase, 1)[rank]);
      };
      const double mean_ns = mean_over_run_ns(phase, group);
      heaviest =
          std::max(heaviest, mean_ns * (1 + least_share(std::ranges::max(
                                                replay_.groups[group].ranks, {}, least_share))));
      even = std::max(even, mean_ns);
    }
    ns += std::max(heaviest - even, 0.0);
  }
  return ns;
}

}  // namespace laggard::analysis
