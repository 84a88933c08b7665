// Writes a tile in the stepwise mode.
#include <cmath>

#include "codec/decode/v2/stepwise/cells.h"
#include "codec/decode/v2/stepwise/tile.h"
#include "codec/encode/correction_fit.h"
#include "codec/encode/fits.h"
#include "model/prefetch.h"

namespace laggard::codec {
namespace {

// In units of the pattern, for a region with one coded line. With more, a finer level pays.
constexpr float kWantedLevelStep = 4.5F;
constexpr float kParentVariances = 24;          // What a parent must explain to pay for its bits.
constexpr float kRoundingVariance = 1.0F / 12;  // In squared steps.

int to_share(float ratio, int most) {
  return static_cast<int>(nearest(between(ratio / kLevelShare, -most, most)));
}

class StepwiseFit final : public StepwiseChoices {
 public:
  StepwiseFit(const Tile& tile, const TileSource& source)
      : tile_(tile), source_(source), pattern_(tile.ranks.count) {}

 private:
  LevelPlan level_plan(size_t region, const LevelCoder& levels, ConstLine& pattern) override {
    const LevelFrame frame = levels.frame(region);
    const ConstLine level = source_.level(region);
    fill(pattern_, [=](size_t i) { return (level[i] - frame.mean_ns) / frame.scale_ns; });
    pattern = pattern_;

    LevelPlan plan;
    plan.sums = level;
    plan.step = level_step(region, frame);
    const float step = frame.longest_step * plan.step / kLevelStepParts;
    const float rounding = pattern.size() * step * step * kRoundingVariance;
    std::vector<float> rest = pattern_;
    // The format allows more parents, but on noise the second gains nothing.
    if (const LevelPlan::Parent parent = best_parent(region, levels, rounding); parent.share != 0) {
      plan.parents.push_back(parent);
      add_scaled(rest, -parent.share * kLevelShare, levels.pattern(parent.region));
    }
    const float with_left = dot(ConstLine(rest).subspan(1), rest) / (dot(rest, rest) + rounding);
    plan.left_share = to_share(with_left, 1 / kLevelShare);
    energies_[region] = dot(pattern, pattern) + rounding;
    return plan;
  }

  int level_step(size_t region, const LevelFrame& frame) const {
    const auto coded = [&](size_t window) {
      return !Cells(tile_.frame.line(window, region)).one();
    };
    const auto lines = std::ranges::count_if(tile_.frame.region(region).live_windows, coded);
    const float wanted = kWantedLevelStep / std::sqrt(lines + kTrace);
    return static_cast<int>(
        nearest(between(wanted / frame.longest_step * kLevelStepParts, 1, kLevelStepParts)));
  }

  // Its share is zero if none pays.
  LevelPlan::Parent best_parent(size_t region, const LevelCoder& levels, float rounding) const {
    LevelPlan::Parent best;
    float most = kParentVariances * (dot(pattern_, pattern_) + rounding) / pattern_.size();
    for (size_t other = 0; other < region; ++other) {
      const float shared = dot(pattern_, levels.pattern(other));
      const float ratio = shared / (energies_[other] + kTrace);
      if (shared * ratio <= most) continue;
      most = shared * ratio;
      best = {other, to_share(ratio, kMostLevelShare)};
    }
    return best;
  }

  int guard(size_t region) override { return choose_stepwise_guard(tile_, source_, region); }
  void corrections(size_t window, size_t region, Grain grain, ConstLine predicted,
                   Symbols& corrections) override {
    find_corrections(tile_, source_, window, region, grain, predicted, corrections);
  }
  // The tile is too large for the caches, so this also fetches a line that comes soon.
  ConstLine truth(size_t window, size_t region) override {
    prefetch(source_.capped(window, std::min(region + 2, tile_.frame.regions() - 1)));
    return source_.capped(window, region);
  }

  const Tile& tile_;
  const TileSource& source_;
  std::vector<float> pattern_;
  std::array<float, kMaxRegions> energies_{};
};

}  // namespace

std::string encode_stepwise(const Tile& tile, const TileSource& source) {
  StepwiseFit fit(tile, source);
  return write_stepwise(tile, fit);
}

}  // namespace laggard::codec
