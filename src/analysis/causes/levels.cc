#include "analysis/causes/levels.h"

#include <algorithm>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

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

// A sample's planes lie in a few blocks, and load that stays through one of those need not last.
Levels::Levels(const Replay& replay) : replay_(replay), halves_(replay.planes()) {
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
        for (std::vector<float>* sums : {&sums_[half][phase], &sums_[half].back()})
          std::ranges::transform(*sums, replay.sums(plane, phase), sums->begin(), add);
      }
    }
  });
}

double Levels::even_ns(const Replay& replay, std::span<const double> weights) {
  // Even ranks never wait for each other, and barriers are the quickest to play.
  const double pull = replay.groups.size() == 1 ? 1 : replay.pull();
  return replay.play_ns(pull, weights, [&](size_t, size_t, std::span<float> sums) {
    for (const Peers& peers : replay.groups) {
      const auto mean_ns = static_cast<float>(mean(gather(sums, peers.ranks)));
      for (const uint32_t rank : peers.ranks) sums[rank] = mean_ns;
    }
  });
}

Saving Levels::saving(Weights kind) const {
  const auto deal_out = [&](size_t plane, size_t phase, std::span<float> ns) {
    const auto& weights = sums_[1 - halves_[plane]];
    for (const Peers& peers : replay_.groups)
      deal(kind == Weights::kOneForEachPhase ? weights[phase] : weights.back(), peers, ns);
  };
  return replay_.saving(replay_.play(), replay_.play(deal_out));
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
