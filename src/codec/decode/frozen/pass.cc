#include "codec/decode/frozen/pass.h"

namespace laggard::codec {
namespace {

// Kept from tile to tile, because fresh pages cost as much as coding them.
thread_local Factors kept_factors;
thread_local Planes kept_planes;

}  // namespace

Pass::Pass(const Tile& tile, Channel& channel, Choices& choices)
    : tile(tile), channel(channel), choices(choices), factors(kept_factors), planes(kept_planes) {}

std::vector<Phase> code_phases_and_factors(const Pass& pass, Weights weights) {
  const Frame& frame = pass.tile.frame;
  std::vector<Phase> phases =
      code_phases(pass.channel, frame.regions(), pass.ranks(), weights, pass.choices.phases());
  pass.factors.code(pass.channel, frame.windows(), pass.ranks(), pass.choices.factors());
  return phases;
}

}  // namespace laggard::codec
