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
  void observe(const LineInHand& line, size_t pass);
  // Only at a lesson. `nudge` is -1, 0 or 1: which way the writer wants the origins moved.
  void learn(const LineInHand& line, int nudge);
  void remember(const LineInHand& line);

 private:
  using PastModel = Regression<2, 4>;
  using NeighbourModel = Regression<0, 3>;

  // Lines are in units of the region's pattern.
  struct Region {
    int16_t* level;
    int16_t* last;   // Less the level,
    int16_t* usual;  // and a running mean of that.
    int level_gain;
    PastModel past;
    NeighbourModel neighbours;
    float rise;  // How much a value above its prediction pulls, against one below.
  };

  void lay_cells(const LineInHand& line, size_t i, Shorts predicted) const;

  Layout layout_;
  std::vector<Region> regions_;
  Surprises surprises_;
  int16_t* pace_;    // A running mean of `last` over all work.
  int16_t* missed_;  // The estimate less the shifted expectation. There are zeros around each pass.
  // For each pass but the first: in `missed_`, the nearest two ranks that are known, and the next
  // two.
  std::array<std::array<const int16_t*, 4>, kPasses - 1> known_;
  int16_t* near_;  // What the nearest two known ranks missed by,
  int16_t* far_;   // the next two,
  int16_t* gap_;   // and how far the first two differ.
  int16_t* estimate_;
  // For the line in hand.
  Shorts of_near_{}, of_far_{}, of_gap_{}, snap_{}, in_cell_{};
};

LAGGARD_PACKED_END
