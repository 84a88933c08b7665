#include "analysis/causes/levels.h"

#include <algorithm>

#include "analysis/common/pattern.h"
#include "analysis/common/statistics.h"

namespace laggard::analysis {

Levels::Levels(const Replay& replay)
    : replay_(replay),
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
}

void Levels::learn(size_t phase, size_t parity) {
  std::vector<double> totals(replay_.sample.ranks());
  for (size_t plane = parity; plane < replay_.planes(); plane += 2) {
    const std::span<const float> sums = replay_.sums(plane, phase);
    const double weight = replay_.weights()[plane];
    for (size_t rank = 0; rank < sums.size(); ++rank) totals[rank] += weight * sums[rank];
  }
  for (const Peers& peers : replay_.groups) {
    const double mean_ns = mean(pick(totals, peers.ranks));
    for (const uint32_t rank : peers.ranks)
      shares_[2 * phase + parity][rank] = mean_ns > 0 ? totals[rank] / mean_ns - 1 : 0;
  }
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
  const std::vector<float>& others = shares(phase, plane + 1);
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
