#include "simulate/pattern.h"

#include <algorithm>
#include <array>

#include "model/error.h"
#include "simulate/ocean.h"
#include "simulate/ocean_work.h"
#include "simulate/random.h"

namespace laggard::simulate {
namespace {

// A well-balanced run, in which one burden stands out.
constexpr OceanModel balanced(Burden burden) {
  return {.spread = 0.02F, .straggler_rate = 0, .burden = burden};
}

constexpr std::array<PatternKind, 11> kKinds = {{
    {"tidewater", "an adaptive mesh: 1.5% noise, a regrid every 20 steps, 3x stragglers",
     OceanModel{}},
    {"quiet", "0.3% noise, a regrid every 100 steps",
     OceanModel{.regrid_every = 100, .region_noise = 0.003F, .rank_noise = 0.001F}},
    {"fast", "tidewater with 100 regions on its one mesh, and steps of 0.1 s",
     OceanModel{.time_scale = 0.1F, .work_regions = 92}},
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
      : Pattern(steps, ranks, ocean_regions()), draws_(seed) {
    step_ns = 1'000'000'000;
  }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    const Draws draws = draws_.branch(step);
    uint32_t index = ranks.first * regions().size();
    for (int64_t& ns : rows) ns = draws.below(index++, 50'000'000);
  }

 private:
  Draws draws_;
};

class Layered : public Pattern {
 public:
  Layered(std::vector<std::unique_ptr<Pattern>> layers, size_t regions)
      : Pattern(layers[0]->steps(), layers[0]->ranks(), layers[0]->regions()),
        layers_(std::move(layers)) {
    counts = layers_[0]->counts;
    step_ns = layers_[0]->step_ns;
    for (size_t added = 0; regions_.size() < regions; ++added) {
      const std::string& name = regions_[added % kUsualWorkRegions].name;
      regions_.push_back(
          {fmt::format("{}_{}", name, added / kUsualWorkRegions + 2), RegionKind::kWork});
    }
  }

  void list_planted(const std::function<void(const PlantedEvent&)>& take) const override {
    for (size_t layer = 0; layer < layers_.size(); ++layer) {
      layers_[layer]->list_planted([&](PlantedEvent event) {
        if (event.region >= width_of(layer)) return;
        if (event.region) *event.region += first_of(layer);
        take(event);
      });
    }
  }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    thread_local std::vector<int64_t> own;
    own.resize(ranks.count * width_of(0));
    for (size_t layer = 0; layer < layers_.size(); ++layer) {
      layers_[layer]->read(step, ranks, own);
      for (size_t rank = 0; rank < ranks.count; ++rank) {
        std::copy_n(&own[rank * width_of(0)], width_of(layer),
                    &rows[rank * regions_.size() + first_of(layer)]);
      }
    }
  }

  void read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const override {
    for (size_t layer = 0; layer < layers_.size(); ++layer) {
      layers_[layer]->read_lines(step, ranks, [&](size_t region, std::span<const int64_t> line) {
        if (region < width_of(layer)) take(first_of(layer) + region, line);
      });
    }
  }

 private:
  // Of the regions that a layer fills.
  size_t first_of(size_t layer) const {
    return layer == 0 ? 0 : layers_[0]->regions().size() + (layer - 1) * kUsualWorkRegions;
  }
  size_t width_of(size_t layer) const {
    return std::min(first_of(layer + 1), regions_.size()) - first_of(layer);
  }

  std::vector<std::unique_ptr<Pattern>> layers_;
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

std::unique_ptr<Pattern> make_pattern(std::string_view name, const HostLayout& hosts,
                                      uint64_t steps, uint64_t seed, size_t regions) {
  std::vector<std::unique_ptr<Pattern>> layers;
  layers.push_back(make_pattern(name, hosts, steps, seed));
  const size_t own = layers[0]->regions().size();
  if (regions == 0 || regions == own) return std::move(layers[0]);
  if (regions < own) throw Error("a pattern has at least {} regions, not {}", own, regions);
  for (size_t filled = own; filled < regions; filled += kUsualWorkRegions)
    layers.push_back(make_pattern(name, hosts, steps, seed + layers.size()));
  return std::make_unique<Layered>(std::move(layers), regions);
}

}  // namespace laggard::simulate
