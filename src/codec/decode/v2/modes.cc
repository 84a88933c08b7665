#include "codec/decode/v2/modes.h"

#include "codec/decode/v2/stepwise/tile.h"
#include "codec/decode/v2/tile.h"

namespace laggard::codec {
namespace {

Mode take_mode(std::string_view& stored) {
  if (stored.empty()) malformed("a section is empty");
  const auto mode = static_cast<Mode>(stored[0]);
  if (mode != Mode::kWavelet && mode != Mode::kStepwise) malformed("a tile's mode is unknown");
  stored.remove_prefix(1);
  return mode;
}

}  // namespace

void read_values_v2(const Tile& tile, std::string_view stored, Output& out) {
  const Mode mode = take_mode(stored);
  (mode == Mode::kWavelet ? read_tile_v2 : read_stepwise)(tile, stored, out);
}

void read_sums_v2(const Tile& tile, std::string_view stored, Grid& sums) {
  const Mode mode = take_mode(stored);
  (mode == Mode::kWavelet ? read_levels_v2 : read_stepwise_levels)(tile, stored, sums);
}

}  // namespace laggard::codec
