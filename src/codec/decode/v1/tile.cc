#include "codec/decode/v1/tile.h"

#include "codec/decode/v1/regions.h"

namespace laggard::codec {

void read_tile_v1(const Tile& tile, std::string_view stored, Grid& windows) {
  Channel channel(stored);
  Choices none;
  const Pass pass(tile, channel, none);
  if (tile.frame.windows() > 0) {
    const std::vector<Phase> phases = code_phases_and_factors(pass);
    LoadingCoder loadings(pass);
    code_regions(
        pass, phases, [&](size_t region) { return loadings.code(region); }, &windows);
  }
  channel.finish_reading();
}

}  // namespace laggard::codec
