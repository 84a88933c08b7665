// Waits mirror work. A rank's clock is the sum of its regions so far in the step, and it waits
// until the slowest of its neighbours, or of all ranks, arrives. So decoded work predicts most of a
// wait. Pure functions.
#pragma once

#include <cstdint>
#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/tile.h"
#include "codec/lanes.h"
#include "model/range.h"

namespace laggard::codec {

inline constexpr size_t kMaxPhases = 16;
inline constexpr size_t kMaxDistances = 13;
inline constexpr int kFullWeight = 16;
inline constexpr int kMaxSoftness = 63;

// The regions that run between two waits, and the wait that ends them.
struct Phase {
  std::vector<size_t> members;
  size_t wait = 0;
  std::vector<uint32_t> distances;  // Neighbours lie this far to either side, half a tile at most.
  RankRange team;  // Without distances: ranks wait in teams this large, one of which starts here.
  int weight = kFullWeight;  // Of the prediction, in sixteenths.
  int softness = 0;  // Arrivals this close, in quarters of the wait's unit, may be in either order.

  float softness_units() const { return 0.25F * softness; }
  bool waits_for_all(size_t ranks) const { return distances.empty() && team.count == ranks; }
};

// Whether a section stores each phase's weight, or all are full.
enum class Weights { kStored, kFull };

// A reader passes no phases. Each region is in at most one.
std::vector<Phase> code_phases(Channel& channel, size_t regions, uint32_t ranks, Weights weights,
                               std::vector<Phase> phases);

// Calls body(rank, other) for each pair of neighbours in the tile, by distance and the lower
// `other` first. The body may write at `rank` only.
template <typename Body>
void for_neighbours(const Phase& phase, size_t ranks, Body body) {
  for (const uint32_t distance : phase.distances) {
    for_lanes(distance, [=](size_t i) { body(i, i + distance); });
    for_lanes(ranks - 2 * distance, [=](size_t i) {
      body(i + distance, i);
      body(i + distance, i + 2 * distance);
    });
    for_lanes(distance, [=](size_t i) { body(ranks - distance + i, ranks - 2 * distance + i); });
  }
}

// When each rank's wait would end. In a wait for all ranks that is a constant, given as zero.
void find_latest(ConstLine clock, const Phase& phase, float softness_ns, Line latest);
// How long each rank would wait, give or take a constant.
void predict_wait(ConstLine clock, const Phase& phase, float softness_ns, Line wait);

}  // namespace laggard::codec
