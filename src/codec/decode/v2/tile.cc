#include "codec/decode/v2/tile.h"

#include "codec/decode/v1/regions.h"

namespace laggard::codec {
namespace {

Causes code_causes(const Pass& pass) {
  Causes causes{code_phases_and_factors(pass), {}};
  LoadingCoder loadings(pass);
  for (size_t region = 0; region < pass.tile.frame.regions(); ++region) {
    const bool ends_phase = std::ranges::count(causes.phases, region, &Phase::wait) > 0;
    causes.loadings.push_back(ends_phase ? std::vector<float>() : loadings.code(region));
  }
  return causes;
}

}  // namespace

void code_tile_v2(const Pass& pass, LevelChoices& choices, Grid* out) {
  if (pass.tile.frame.windows() == 0) return;
  const Causes causes = code_causes(pass);
  code_levels(pass, causes, choices, nullptr);
  code_regions(
      pass, causes.phases, [&](size_t region) { return causes.loadings[region]; }, out);
}

void read_tile_v2(const Tile& tile, std::string_view stored, Grid& windows) {
  Channel channel(stored);
  LevelChoices none;
  code_tile_v2({tile, channel, none}, none, &windows);
  channel.finish_reading();
}

void read_levels_v2(const Tile& tile, std::string_view stored, Grid& sums) {
  Channel channel(stored);
  LevelChoices none;
  const Pass pass(tile, channel, none);
  code_levels(pass, code_causes(pass), none, &sums);
}

}  // namespace laggard::codec
