#include "codec/decode/v1/tile.h"

#include "codec/decode/v1/arrivals.h"
#include "codec/decode/v1/regions.h"

namespace laggard::codec {

void read_tile_v1(const Tile& tile, std::string_view stored, Grid& windows) {
  Channel channel(stored);
  Choices none;
  const Pass pass(tile, channel, none);
  if (tile.frame.windows() > 0) {
    const std::vector<Phase> phases = code_phases_and_factors(pass);
    LoadingCoder loadings(pass);
    RegionCoder regions(
        pass, [&](size_t region) { return loadings.code(region); }, &windows);
    ArrivalReader arrivals(pass);
    for (const Phase& phase : phases) {
      for (const size_t region : phase.members) regions.code_from_factors(region, true);
      arrivals.read(phase);
      regions.code_from_clocks(phase);
    }
    regions.code_others(phases);
  }
  channel.finish_reading();
}

}  // namespace laggard::codec
