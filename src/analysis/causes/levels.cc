#include "analysis/causes/levels.h"

#include <algorithm>
#include <utility>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// An absent rank has stand-in values, under which a load that never changed would seem to move.
std::vector<float> scales_for_absence(const Replay& replay) {
  if (replay.trace.presence().all_stay()) return {};
  const size_t ranks = replay.sample.ranks();
  // By whether the rank was there, and by rank: its own time, and that of its middle peer.
  std::array own_ns = {std::vector<double>(ranks), std::vector<double>(ranks, 1)};
  std::array usual_ns = own_ns;
  for (const Peers& peers : replay.groups) {
    for (const size_t plane : indexes(replay.planes())) {
      const double middle_ns = median(replay.read(plane, std::nullopt, peers.few));
      for (size_t i = 0; const float ns : replay.read(plane, std::nullopt, peers.ranks)) {
        const uint32_t rank = peers.ranks[i++];
        const bool is_there = replay.trace.presence().has(rank, replay.steps()[plane]);
        own_ns[is_there][rank] += replay.weights()[plane] * ns;
        usual_ns[is_there][rank] += replay.weights()[plane] * middle_ns;
      }
    }
  }
  return mapped(indexes(ranks), [&](size_t i) -> float {
    return (1 + usual_ns[0][i] / usual_ns[1][i]) / (1 + own_ns[0][i] / own_ns[1][i]);
  });
}

}  // namespace

void deal(const Replay& replay, size_t plane, std::span<const float> weights,
          std::span<const float> movable_ns, std::span<float> ns) {
  for (const Peers& peers : replay.groups) {
    const bool all_stay = replay.trace.presence().all_stay();
    const std::vector<uint32_t> left =
        all_stay ? std::vector<uint32_t>()
                 : present(replay.trace, replay.steps()[plane], peers.ranks);
    const std::vector<uint32_t>& ranks = all_stay ? peers.ranks : left;
    if (ranks.empty()) continue;
    const auto even = static_cast<float>(mean(gather(weights, ranks))) + 1;
    double shed_ns = 0;
    double room = 0;
    for (const uint32_t rank : ranks) {
      const float own_ns =
          (1 - even / std::max(weights[rank], even)) * std::min(ns[rank], movable_ns[rank]);
      shed_ns += own_ns;
      ns[rank] -= own_ns;
      room += std::max(even - weights[rank], 0.0F);
    }
    const auto each_ns = static_cast<float>(shed_ns / (room + 1));
    for (const uint32_t rank : ranks) ns[rank] += each_ns * std::max(even - weights[rank], 0.0F);
  }
}

// A sample's planes lie in a few blocks, and load that stays through one of those need not last.
Levels::Levels(const Replay& replay)
    : replay_(replay), halves_(replay.planes()), scales_(scales_for_absence(replay)) {
  const bool one_block = replay.moment(0).block == replay.moment(replay.planes() - 1).block;
  for (size_t plane = 1; plane < replay.planes() && !replay.sample.whole(); ++plane) {
    const bool apart = one_block || replay.moment(plane).block != replay.moment(plane - 1).block;
    halves_[plane] = halves_[plane - 1] ^ (apart ? 1 : 0);
  }
  for_each_plane(2, [&](size_t half) {
    sums_[half].assign(replay.phase_count() + 1, std::vector<float>(replay.sample.ranks()));
    for (size_t plane = 0; plane < replay.planes(); ++plane) {
      if (halves_[plane] != half && !replay.sample.whole()) continue;
      const auto add = [steps = static_cast<float>(replay.weights()[plane])](
                           float all_ns, float ns) { return all_ns + steps * ns; };
      for (size_t phase = 0; phase < replay.phase_count(); ++phase) {
        const std::vector<float> work = replay.work_of(plane, phase);
        for (std::vector<float>* sums : {&sums_[half][phase], &sums_[half].back()})
          std::ranges::transform(*sums, work, sums->begin(), add);
      }
    }
  });
}

std::vector<float> Levels::weights(size_t plane, size_t phase) const {
  std::vector<float> sums = sums_[1 - halves_[plane]][phase];
  std::ranges::transform(sums, scales_, sums.begin(), std::multiplies{});
  return sums;
}

Saving Levels::saving(Weights kind, bool stays_whole) const {
  std::vector<std::vector<float>> usual(stays_whole ? replay_.phase_count() : 0);
  for_each_plane(usual.size(), [&](size_t phase) {
    std::vector<std::vector<float>> lines;
    for (const size_t plane : thinned<uint32_t>(replay_.all_planes(), kFewestPlanes))
      lines.push_back(replay_.work_of(plane, phase));
    usual[phase] = medians_across(lines, kYardstickQuantile);
  });
  const auto deal_out = [&](size_t plane, size_t phase, std::span<float> ns) {
    deal(replay_, plane,
         weights(plane, kind == Weights::kOneForEachPhase ? phase : replay_.phase_count()),
         stays_whole ? usual[phase] : ns, ns);
  };
  return replay_.saving(replay_.play(), replay_.play(replay_.of_work(deal_out)))
      .at_most(replay_.waited_ns());
}

double Levels::saving_at_the_end_ns() const {
  const WaitModel apart = replay_.model().pulled(0);
  const auto deal_out = [&](size_t plane, size_t, std::span<float> ns) {
    deal(replay_, plane, weights(plane, replay_.phase_count()), ns, ns);
  };
  return replay_.play_ns(apart, replay_.weights()) -
         replay_.play_ns(apart, replay_.weights(), replay_.of_work(deal_out));
}

double share_left_by_phases(const Replay& replay) {
  const std::vector<uint32_t> ranks = all_but({}, replay.sample.ranks());
  const auto totals = [&](std::span<const size_t> columns) {
    const std::vector<double> ns = replay.sample.over_run(columns, ranks);
    return std::vector<float>(ns.begin(), ns.end());
  };
  const auto is_work = [&](size_t of) {
    return !is_wait(replay.trace, of) && replay.phases.phase_of(of) < replay.phase_count();
  };
  const std::vector<float> weights = totals(filtered(replay.phases.pace_columns(), is_work));
  const auto saved_ns = [&](std::span<const size_t> columns) {
    const std::vector<float> before = totals(filtered(columns, is_work));
    std::vector<float> after = before;
    deal(replay, 0, weights, before, after);
    return 1.0 * largest(before) - largest(after);
  };
  double apart_ns = 0;
  std::vector<size_t> phase;
  for (const size_t column : indexes(replay.sample.columns())) {
    phase.push_back(column);
    if (!is_work(column) && replay.series.regions[column].max_ns > 0)
      apart_ns += saved_ns(std::exchange(phase, {}));
  }
  apart_ns += saved_ns(phase);
  return std::clamp(apart_ns / std::max(sum_of(replay.phases.columns, saved_ns), 1.0), 0.0, 1.0);
}

std::vector<double> Levels::excess_ns() const {
  std::vector<double> excess(replay_.sample.ranks());
  const double steps = replay_.counted_steps() * (replay_.sample.whole() ? 2 : 1);
  for (size_t phase = 0; phase < replay_.phase_count(); ++phase) {
    std::vector<float> sums = sums_[0][phase];
    std::ranges::transform(sums, sums_[1][phase], sums.begin(), std::plus{});
    for (const Peers& peers : replay_.groups) {
      const double mean_ns = mean(gather(sums, peers.ranks));
      for (const uint32_t rank : peers.ranks)
        excess[rank] += std::max(sums[rank] - mean_ns, 0.0) / steps;
    }
  }
  return excess;
}

}  // namespace laggard::analysis
