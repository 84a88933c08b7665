// The start of a stepwise section: each rank's level in each region, the lowest band of the
// transform in time. A reader of levels stops after it, and all predictions start from it. For one
// thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/tile.h"
#include "codec/decode/v2/stepwise/cells.h"

namespace laggard::codec {

inline constexpr size_t kMostLevelParents = 3;
inline constexpr float kLevelShare = 1.0F / 16;  // The unit of all shares below.
inline constexpr int kMostLevelShare = 1023;
inline constexpr int kLevelStepParts = 16;

// How one region's levels follow from those before them.
struct LevelPlan {
  struct Parent {
    size_t region = 0;
    int share = 0;
  };
  std::vector<Parent> parents;  // Earlier regions.
  int left_share = 0;           // Of what the parents missed at the rank before.
  ConstLine sums;               // Zero for a rank that spent no time in the region.
  int step = kLevelStepParts;   // In these parts of the longest step that keeps the bound.
};

// The unit of a region's pattern: a level is `mean_ns + pattern * scale_ns`.
struct LevelFrame {
  float mean_ns = 0;
  float scale_ns = 0;
  float ceiling_ns = 0;
  float longest_step = 0;  // In units of the pattern.
};

class LevelCoder {
 public:
  LevelCoder(const Tile& tile, const Scales& scales, Channel& channel);

  LevelFrame frame(size_t region) const;

  // For each region with a live window, in order. A reader passes an empty plan and no `wanted`.
  void code(size_t region, LevelPlan plan, ConstLine wanted);
  ConstLine pattern(size_t region) const { return patterns_[region]; }
  // 0 for a rank that is absent from the region, whose values are then exactly zero, and else 1.
  ConstLine presence(size_t region) const { return presence_[region]; }

 private:
  static constexpr size_t kSizes = 8;

  void code_plan(size_t region, LevelPlan& plan);
  void code_presence(size_t region, ConstLine sums);

  const Tile& tile_;
  const Scales& scales_;
  Channel& channel_;
  Lines patterns_;
  Lines presence_;
  size_t last_with_absent_ = 0;
  Flag any_absent_;
  Flag present_[2][2];
  NumberModel parents_, distance_, share_, left_share_, step_;
  Flag moves_[kSizes];
  NumberModel steps_[kSizes];
};

}  // namespace laggard::codec
