// One walk through a tile's section, writing or reading. Both ways it builds the same predictions,
// so the writer checks exactly what a reader will get. A pass belongs to one thread.
#pragma once

#include <vector>

#include "codec/decode/frozen/channel.h"
#include "codec/decode/frozen/factors.h"
#include "codec/decode/frozen/lattice.h"
#include "codec/decode/frozen/symbols.h"
#include "codec/decode/frozen/tile.h"
#include "codec/decode/frozen/waits.h"

namespace laggard::codec {

// A prediction serves as a hint up to this many times the tile's mean.
inline constexpr float kMostMeans = 3;

// Each has a line for each window.
struct Planes {
  Lines predicted;  // Of the region in hand.
  Lines clocks;     // The best estimate of the regions so far, added up.
  Lines corrected;  // Where the regions so far needed corrections.
};

// Where a region stands among the phases.
struct Place {
  size_t region = 0;
  bool on_clock = false;
  uint32_t reach = 0;  // For a wait for neighbours: the distance to the farthest.
  bool ends_phase = false;
  Grain grain = {};
  std::vector<uint32_t> echoes = {};  // For a wait: how far apart ranks are that share its cause.

  // Sets the ranks with a neighbour in another tile to 1, and the rest to 0.
  void mark_edges(Line line) const {
    std::ranges::fill(line, 0);
    std::ranges::fill(line.first(reach), 1);
    std::ranges::fill(line.last(reach), 1);
  }
};

inline constexpr int kMaxOffsetStep = 15;
inline constexpr int kMaxOffsetCarry = 4;

struct Offsets {
  int carry = 0;  // Quarters of the previous era's offsets that are kept.
  int step = 0;   // Less one, in eighths of the region's unit.
  Symbols symbols;

  float carried() const { return 0.25F * carry; }
  float step_units() const { return 0.125F * (step + 1); }
};

// What a writer wants in the stream, asked for when the walk gets there. This class itself is a
// reader's: it wants nothing.
class Choices {
 public:
  virtual ~Choices() = default;

  virtual std::vector<Phase> phases() { return {}; }
  virtual FactorPlan factors() { return {}; }
  virtual void loadings(size_t /*region*/, std::vector<float>& /*loadings*/) {}
  virtual int64_t tick_ns(size_t /*region*/) { return 0; }
  virtual int guard(size_t /*region*/) { return 0; }
  // `windows` are the region's live ones in an era, at least two.
  virtual Offsets offsets(const Place&, std::span<const size_t> /*windows*/,
                          ConstLine /*previous*/) {
    return {};
  }
  virtual void corrections(const Place&, size_t /*window*/, Symbols&) {}
};

struct Pass {
  // A thread may have only one at a time.
  Pass(const Tile& tile, Channel& channel, Choices& choices);

  uint32_t ranks() const { return tile.ranks.count; }

  const Tile& tile;
  Channel& channel;
  Choices& choices;
  Factors& factors;
  Planes& planes;
};

// The start of a section: its phases, which it returns, and its factors.
std::vector<Phase> code_phases_and_factors(const Pass& pass, Weights weights);

}  // namespace laggard::codec
