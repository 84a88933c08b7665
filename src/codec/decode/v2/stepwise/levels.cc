#include "codec/decode/v2/stepwise/levels.h"

#include "codec/decode/v2/levels.h"

namespace laggard::codec {
namespace {

constexpr int64_t kMostSteps = 1 << 21;
constexpr float kMostPattern = 0x1p24F;

}  // namespace

LevelFrame LevelCoder::frame(size_t region) const {
  const LevelTotals totals = level_totals(tile_, region, WindowSet::below(tile_.frame.windows()));
  const float scale_ns = scales_.sum_ns(region);
  return {totals.mean_ns, scale_ns, totals.ceiling_ns, totals.step_ns(kLevelStep) / scale_ns};
}

LevelCoder::LevelCoder(const Tile& tile, const Scales& scales, Channel& channel)
    : tile_(tile), scales_(scales), channel_(channel) {
  patterns_.reshape(tile.frame.regions(), tile.ranks.count);
  presence_.reshape(tile.frame.regions(), tile.ranks.count);
}

void LevelCoder::code_plan(size_t region, LevelPlan& plan) {
  plan.parents.resize(
      channel_.number(parents_, plan.parents.size(), region > 0 ? kMostLevelParents : 0));
  for (LevelPlan::Parent& parent : plan.parents) {
    parent.region = region - 1 - channel_.number(distance_, region - 1 - parent.region, region - 1);
    parent.share = channel_.signed_number(share_, parent.share, kMostLevelShare);
  }
  plan.left_share = channel_.signed_number(left_share_, plan.left_share, 1 / kLevelShare);
  plan.step = 1 + channel_.number(step_, plan.step - 1, kLevelStepParts - 1);
}

void LevelCoder::code_presence(size_t region, ConstLine sums) {
  const Line presence = presence_[region];
  std::ranges::fill(presence, 1);
  if (!channel_.bit(any_absent_, std::ranges::count(sums, 0) > 0)) return;
  const ConstLine earlier = presence_[std::exchange(last_with_absent_, region)];
  bool present = true;
  for (size_t i = 0; i < presence.size(); ++i) {
    present = channel_.bit(present_[present][earlier[i] > 0], !sums.empty() && sums[i] != 0);
    presence[i] = present;
  }
}

void LevelCoder::code(size_t region, LevelPlan plan, ConstLine wanted) {
  code_plan(region, plan);
  code_presence(region, plan.sums);
  const Line pattern = patterns_[region];
  for (const auto [parent, share] : plan.parents) {
    add_scaled(pattern, share * kLevelShare, patterns_[parent]);
  }
  const LevelFrame level = frame(region);
  const ConstLine presence = presence_[region];
  const float step = level.longest_step * plan.step / kLevelStepParts;
  const float per_step = 1 / step;
  const float left_share = plan.left_share * kLevelShare;
  float missed = 0;
  uint32_t recent = 16;  // The mean size of the last few numbers, in 32nds.
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (presence[i] == 0) {
      pattern[i] = -level.mean_ns / level.scale_ns;
      continue;
    }
    missed *= left_share;
    const float exact = wanted.empty() ? 0 : (wanted[i] - pattern[i] - missed) * per_step;
    const auto wanted_steps =
        static_cast<int64_t>(nearest(between(exact, -kMostSteps, kMostSteps)));
    const size_t size = std::min<size_t>(width_of(recent / 2), kSizes - 1);
    int64_t steps = 0;
    if (channel_.bit(moves_[size], wanted_steps != 0)) {
      steps = 1 + channel_.number(steps_[size], std::abs(wanted_steps) - 1, kMostSteps);
      if (channel_.bit(steps_[size].negative, wanted_steps < 0)) steps = -steps;
    }
    recent += 4 * std::abs(steps) - (recent + 7) / 8;
    missed = (missed + kTrace) + steps * step;
    pattern[i] = between(pattern[i] + missed, -kMostPattern, kMostPattern);
  }
}

}  // namespace laggard::codec
