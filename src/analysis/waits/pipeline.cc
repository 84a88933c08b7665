#include "analysis/waits/pipeline.h"

#include <algorithm>
#include <vector>

#include "model/check.h"

namespace laggard::analysis {
namespace {

// The way back finds the gradients of both inputs and weights, so it takes twice as long.
constexpr float kForwardShare = 1.0F / 3;

// A figure for each team of each stage. The teams of one pipeline have the same place.
using ByStage = std::vector<std::vector<float>>;

void take_turn(std::span<const float> received, std::span<const float> work,
               std::span<float> clocks, std::span<float> sent) {
  for (size_t i = 0; i < clocks.size(); ++i)
    sent[i] = clocks[i] = std::max(clocks[i], received[i]) + work[i];
}

}  // namespace

void Pipeline::pass(std::span<const float> work, std::span<float> clocks,
                    std::span<const float> transfers) const {
  LAGGARD_CHECK(stages > 0);
  const auto of_slowest = [&](std::span<const float> line) {
    ByStage all(stages);
    for (size_t first = 0; first < line.size(); first += team_size)
      all[stage_of(first)].push_back(std::ranges::max(line.subspan(first, team_size)));
    return all;
  };
  ByStage there = of_slowest(work);
  ByStage back = there;
  const ByStage received = of_slowest(transfers);
  for (uint32_t stage = 0; stage < stages; ++stage) {
    const float forward_share = stage == 0 ? 0 : stage + 1 == stages ? 1 : 0.5F;
    for (size_t i = 0; i < there[stage].size(); ++i) {
      const float ns = transfers.empty() ? 0 : received[stage][i];
      there[stage][i] = (kForwardShare * there[stage][i] + forward_share * ns) / batches;
      back[stage][i] = (back[stage][i] + ns) / batches - there[stage][i];
    }
  }
  ByStage now = of_slowest(clocks);
  ByStage forward = now;
  ByStage backward = now;

  const auto go_forward = [&](uint32_t stage) {
    take_turn(stage == 0 ? now[0] : forward[stage - 1], there[stage], now[stage], forward[stage]);
  };
  // In this order, each result is received before its stage sends the next.
  for (uint32_t batch = 0; batch < std::min(stages, batches); ++batch) {
    for (uint32_t stage = 0; stage + batch < stages; ++stage) go_forward(stage);
  }
  for (uint32_t batch = 0; batch < batches; ++batch) {
    for (uint32_t stage = stages; stage-- > 0;) {
      take_turn(stage + 1 == stages ? now[stage] : backward[stage + 1], back[stage], now[stage],
                backward[stage]);
      if (batch + stages - stage < batches) go_forward(stage);
    }
  }
  std::vector<size_t> places(stages);
  for (size_t first = 0; first < clocks.size(); first += team_size)
    std::fill_n(&clocks[first], team_size, now[stage_of(first)][places[stage_of(first)]++]);
}

}  // namespace laggard::analysis
