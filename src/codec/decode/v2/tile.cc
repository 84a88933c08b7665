#include "codec/decode/v2/tile.h"

#include "codec/decode/frozen/regions.h"

namespace laggard::codec {
namespace {

Causes code_causes(const Pass& pass, WaitChoices& choices) {
  Causes causes{code_phases_and_factors(pass, Weights::kFull), {}, {}};
  LoadingCoder loadings(pass);
  for (size_t region = 0; region < pass.tile.frame.regions(); ++region) {
    const bool ends_phase = std::ranges::count(causes.phases, region, &Phase::wait) > 0;
    causes.loadings.push_back(ends_phase ? std::vector<float>() : loadings.code(region));
  }
  causes.graph = code_graph(pass.channel, causes.phases, pass.ranks(), pass.factors.eras().size(),
                            choices.graph());
  return causes;
}

void code_values(const Pass& pass, const Causes& causes, WaitChoices& choices, Output* out) {
  thread_local std::array<Lines, kMaxPhases> sums;
  RegionCoder regions(
      pass, [&](size_t region) { return causes.loadings[region]; }, out);
  std::vector<PhaseWork> works;
  for (const Phase& phase : causes.phases) {
    for (const size_t region : phase.members) regions.code_from_factors(region, true);
    if (is_complete(out)) return;
    Lines& work = sums[works.size()];
    std::swap(work, pass.planes.clocks);
    pass.planes.clocks.assign(pass.tile.frame.windows(), pass.ranks(), 0);
    works.push_back({&work, regions.code_grain(phase.wait)});
  }
  regions.code_others(causes.phases);
  if (!is_complete(out)) code_waits(pass, causes, works, choices, out);
}

}  // namespace

void code_tile_v2(const Pass& pass, WaitChoices& choices, Output* out) {
  if (pass.tile.frame.windows() == 0) return;
  const Causes causes = code_causes(pass, choices);
  code_levels(pass, causes, choices, nullptr);
  code_values(pass, causes, choices, out);
}

void read_tile_v2(const Tile& tile, std::string_view stored, Output& out) {
  Channel channel(stored);
  WaitChoices none;
  code_tile_v2({tile, channel, none}, none, &out);
  if (!out.complete()) channel.finish_reading();
}

void read_levels_v2(const Tile& tile, std::string_view stored, Grid& sums) {
  Channel channel(stored);
  WaitChoices none;
  const Pass pass(tile, channel, none);
  code_levels(pass, code_causes(pass, none), none, &sums);
}

}  // namespace laggard::codec
