// A rank's level in a region is its sum over the block's windows: the lowest band of the transform
// in time. The factors predict it for each era, and a few corrections bound its error. For the
// thread of their pass.
#pragma once

#include <vector>

#include "codec/decode/frozen/pass.h"
#include "codec/decode/v2/partners.h"

namespace laggard::codec {

// A correction's step, in sums of the region's tolerances. A level is within half of that.
inline constexpr float kLevelStep = 2;

// Sums over a region's live windows in some set.
struct LevelTotals {
  float mean_ns = 0;
  float scale_ns = 0;
  float ceiling_ns = 0;
  float tolerance_ns = 0;

  float step_ns(float tolerances) const;
};

LevelTotals level_totals(const Tile& tile, size_t region, WindowSet windows);
// Turns levels of values capped at tenth place into those of the values themselves.
void write_level(const Tile& tile, size_t region, ConstLine capped, float ceiling_ns,
                 std::span<int64_t> out);

// What a tile's predictions start from, beside the factors in its pass.
struct Causes {
  std::vector<Phase> phases;
  std::vector<std::vector<float>> loadings;  // By region. None for a phase's wait.
  Graph graph;
};

class LevelChoices : public Choices {
 public:
  // The whole steps that take each predicted level, of values capped at tenth place, to the truth.
  virtual void level_corrections(size_t /*region*/, ConstLine /*predicted*/, float /*step_ns*/,
                                 Symbols&) {}
};

// A reader's levels go to the one plane of `out`, if it wants them.
void code_levels(const Pass& pass, const Causes& causes, LevelChoices& choices, Grid* out);

}  // namespace laggard::codec
