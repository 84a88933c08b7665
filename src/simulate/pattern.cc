#include "simulate/pattern.h"

#include <algorithm>
#include <array>

#include "model/error.h"
#include "simulate/ocean.h"
#include "simulate/random.h"

namespace laggard::simulate {
namespace {

// A well-balanced run, in which one burden stands out.
constexpr OceanModel balanced(Burden burden) {
  return {.spread = 0.02F, .straggler_rate = 0, .burden = burden};
}

constexpr std::array<PatternKind, 10> kKinds = {{
    {"tidewater", "an adaptive mesh: 1.5% noise, a regrid every 20 steps, 3x stragglers",
     OceanModel{}},
    {"quiet", "0.3% noise, a regrid every 100 steps",
     OceanModel{.regrid_every = 100, .region_noise = 0.003F, .rank_noise = 0.001F}},
    {"knapsack", "no locality in rank order, a reshuffle every 10 steps",
     OceanModel{.smooth_share = 0, .regrid_every = 10, .regrid_keeps = 0.3F}},
    {"hotspots", "200 ranks with up to three times the work",
     OceanModel{.burden = Burden::kHotspots}},
    {"noisy", "5% noise, ten times the operating-system delays",
     OceanModel{.region_noise = 0.05F, .rank_noise = 0.015F, .delay_rate = 2e-3F}},
    {"incompressible", "independent uniform values", std::nullopt},
    {"front", "a refinement front that doubles the work and crosses the ranks in 600 steps",
     balanced(Burden::kFront)},
    {"slow-host", "one host is 40% slower from step 16 on", balanced(Burden::kSlowHost)},
    {"drift", "four ranks get steadily slower, by half after 500 steps", balanced(Burden::kDrift)},
    {"straggler", "one process runs 3x slower for 200 ms, at step 10 and every 100 steps after",
     OceanModel{.spread = 0.02F, .straggler_every = 100}},
}};

class Incompressible : public Pattern {
 public:
  Incompressible(uint32_t ranks, uint64_t steps, uint64_t seed)
      : Pattern(steps, ranks, ocean_regions()), draws_(seed) {}

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    const Draws draws = draws_.branch(step);
    uint32_t index = ranks.first * regions().size();
    for (int64_t& ns : rows) ns = draws.below(index++, 50'000'000);
  }

 private:
  Draws draws_;
};

}  // namespace

std::span<const PatternKind> pattern_kinds() { return kKinds; }

std::unique_ptr<Pattern> make_pattern(std::string_view name, const HostLayout& hosts,
                                      uint64_t steps, uint64_t seed) {
  const auto* kind = std::ranges::find(kKinds, name, &PatternKind::name);
  if (kind == kKinds.end()) throw Error("there is no pattern called '{}'; --help lists them", name);
  if (kind->model) return make_ocean(*kind->model, hosts, steps, seed);
  return std::make_unique<Incompressible>(hosts.ranks(), steps, seed);
}

}  // namespace laggard::simulate
