// Predicts each value from its rank's level and past, from the rank's latest surprise in every
// other region, and from its neighbours. A reader knows only each value's cell, so all of these are
// estimates. For one thread.
#pragma once

#include <vector>

#include "codec/decode/v2/stepwise/levels.h"
#include "codec/decode/v2/stepwise/packed/line.h"
#include "codec/decode/v2/stepwise/packed/regression.h"
#include "codec/decode/v2/stepwise/packed/surprises.h"

LAGGARD_PACKED_BEGIN

class Forecast {
 public:
  Forecast(const Tile& tile, const Layout& layout, const LevelCoder& levels);

  // For a line that is not coded.
  void skip(size_t region) { surprises_.forget(region); }

  // The steps for any other line, in order. The middle two are for each pass.
  void begin(const LineInHand& line);
  void predict(const LineInHand& line, size_t pass);
  void observe(const LineInHand& line, size_t pass, float* middles_ns);
  // Only at a lesson. `nudge` is -1, 0 or 1: which way the writer wants the origins moved.
  void learn(const LineInHand& line, int nudge);
  void remember(const LineInHand& line);

 private:
  using PastModel = Regression<2, 4>;
  using NeighbourModel = Regression<0, 3>;

  // Lines are in units of the region's pattern.
  struct Region {
    float* level;
    float* last;   // Less the level,
    float* usual;  // and a running mean of that.
    PastModel past;
    std::array<NeighbourModel, kPasses - 1> neighbours;
    float rise;  // How much a value above its prediction pulls, against one below.
  };

  static PastModel::Row factors_of(const LineInHand& line);

  Layout layout_;
  std::vector<Region> regions_;
  Surprises surprises_;
  float* pace_;    // A running mean of `last` over all work.
  float* missed_;  // The estimate less the shifted expectation. There are zeros around each pass.
  float* near_;    // What the nearest two known ranks missed by,
  float* far_;     // the next two,
  float* gap_;     // and how far the first two differ.
  float* estimate_;
};

LAGGARD_PACKED_END
