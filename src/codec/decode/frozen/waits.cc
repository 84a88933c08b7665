#include "codec/decode/frozen/waits.h"

#include <cmath>

namespace laggard::codec {

std::vector<Phase> code_phases(Channel& channel, size_t regions, uint32_t ranks, Weights weights,
                               std::vector<Phase> phases) {
  NumberModel count, skipped, distance, weight, softness;
  Flag member[2], same_distances;
  std::vector<bool> taken(regions);
  phases.resize(channel.number(count, phases.size(), kMaxPhases));
  Phase before;
  for (Phase& phase : phases) {
    phase.wait = before.wait + channel.number(skipped, phase.wait - before.wait, regions);
    if (phase.wait >= regions || taken[phase.wait]) malformed("a phase ends in no region");
    taken[phase.wait] = true;
    const std::vector<size_t> wanted = std::exchange(phase.members, {});
    bool joins = false;
    for (size_t region = 0; region < regions; ++region) {
      if (taken[region]) continue;
      taken[region] = joins = channel.bit(member[joins], std::ranges::count(wanted, region) > 0);
      if (joins) phase.members.push_back(region);
    }
    if (channel.bit(same_distances, phase.distances == before.distances)) {
      phase.distances = before.distances;
    } else {
      phase.distances.resize(channel.number(count, phase.distances.size(), kMaxDistances));
      for (uint32_t& one : phase.distances) one = channel.number(distance, one, ranks / 2);
    }
    if (phase.distances.empty()) {
      phase.team.count = ranks - channel.number(distance, ranks - phase.team.count, ranks - 1);
      phase.team.first = channel.number(distance, phase.team.first, phase.team.count - 1);
    }
    if (weights == Weights::kStored) {
      phase.weight = kFullWeight - channel.number(weight, 0, kFullWeight);
    }
    phase.softness = channel.number(softness, phase.softness, kMaxSoftness);
    before = phase;
  }
  return phases;
}

namespace {

void meet_neighbours(ConstLine clock, const Phase& phase, float softness_ns, Line latest) {
  std::ranges::copy(clock, latest.begin());
  if (softness_ns == 0) {
    return for_neighbours(phase, clock.size(), [=](size_t rank, size_t other) {
      latest[rank] = greater(latest[rank], clock[other]);
    });
  }
  // Of two uncertain times that are close, the later is on average later than either estimate.
  for_neighbours(phase, clock.size(), [=, bend = 0.25F / softness_ns](size_t rank, size_t other) {
    const float overlap = greater(softness_ns - std::abs(latest[rank] - clock[other]), 0);
    latest[rank] = greater(latest[rank], clock[other]) + overlap * overlap * bend;
  });
}

void meet_teams(ConstLine clock, RankRange team, Line latest) {
  for (size_t first = 0, end = team.first; first < clock.size(); end += team.count) {
    const size_t count = std::min(end, clock.size()) - first;
    float last = -INFINITY;
    for (const float arrival : clock.subspan(first, count)) last = greater(arrival, last);
    std::ranges::fill(latest.subspan(first, count), last);
    first += count;
  }
}

}  // namespace

void find_latest(ConstLine clock, const Phase& phase, float softness_ns, Line latest) {
  if (!phase.distances.empty()) {
    meet_neighbours(clock, phase, softness_ns, latest);
  } else if (phase.waits_for_all(clock.size())) {
    std::ranges::fill(latest, 0);
  } else {
    meet_teams(clock, phase.team, latest);
  }
}

void predict_wait(ConstLine clock, const Phase& phase, float softness_ns, Line wait) {
  find_latest(clock, phase, softness_ns, wait);
  add_scaled(wait, -1, clock);
}

}  // namespace laggard::codec
