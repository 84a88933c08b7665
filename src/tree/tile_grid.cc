#include "tree/tile_grid.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "model/error.h"

namespace laggard::tree {
namespace {

constexpr size_t kNowhere = SIZE_MAX;

// The first of `parts` that reaches past `place`.
template <typename Part>
const Part* first_past(std::span<const Part> parts, uint32_t place) {
  return std::to_address(std::ranges::partition_point(
      parts, [place](const Part& part) { return part.places.end() <= place; }));
}

}  // namespace

TileGrid::TileGrid(const TileView& tile, const SharedRegions& regions,
                   std::vector<StepRange> windows)
    : GridSource(windows.size(), regions.size(), tile.ranks),
      tile_(tile),
      steps_(std::move(windows)),
      layers_(regions.size()) {
  map_regions(regions);
  for (const StepRange window : steps_) {
    for (uint64_t step = window.first; step < window.end(); ++step) check_rows(step);
  }
}

void TileGrid::map_regions(const SharedRegions& regions) {
  std::unordered_map<std::string_view, size_t> named;
  for (size_t place = 0; const Region& region : regions) named.emplace(region.name, place++);
  const auto region_of = [&](const Region& own) {
    auto found = named.find(own.name);
    if (found == named.end()) {
      found = named.find(own.kind == RegionKind::kWait ? kOtherWaits : kOtherWork);
    }
    return found == named.end() ? kNowhere : found->second;
  };

  std::unordered_map<const RegionTable*, std::vector<size_t>> of_table;
  for (RankRange places; places.end() < tile_.ranks.count;) {
    places = {places.end(), 1};
    const RegionTable* const table = tile_.processes[places.first].table.get();
    while (places.end() < tile_.ranks.count && tile_.processes[places.end()].table.get() == table) {
      ++places.count;
    }
    if (table == nullptr) continue;
    std::vector<size_t>& mapped = of_table[table];
    if (mapped.empty()) std::ranges::transform(*table, std::back_inserter(mapped), region_of);
    for (size_t own = 0; own < mapped.size(); ++own) {
      if (mapped[own] != kNowhere) add_stretch({places, own}, layers_[mapped[own]]);
    }
  }
}

void TileGrid::add_stretch(Stretch stretch, std::vector<Layer>& layers) {
  const auto has_room = std::ranges::find_if(layers, [&](const Layer& layer) {
    return layer.back().places.end() <= stretch.places.first;
  });
  if (has_room == layers.end()) return layers.push_back({stretch});
  Stretch& last = has_room->back();
  if (last.places.end() != stretch.places.first || last.own_region != stretch.own_region) {
    return has_room->push_back(stretch);
  }
  last.places.count += stretch.places.count;
}

void TileGrid::check_rows(uint64_t step) const {
  for (const RowRun& run : tile_.runs_of(step)) {
    for (uint32_t place = run.places.first; !run.slab && place < run.places.end(); ++place) {
      if (tile_.processes[place].why_no_row(step) == format::Gap::UNKNOWN) continue;
      throw Error("rank {} has no row here for step {}", tile_.ranks.first + place, step);
    }
  }
}

// No real run comes near the two caps, but the summary and the codec rely on them.
void TileGrid::read(size_t window, size_t region, uint32_t first, std::span<int64_t> values) const {
  std::ranges::fill(values, 0);
  const StepRange steps = steps_[window];
  const std::vector<Layer>& layers = layers_[region];
  const bool folds = layers.size() > 1;
  std::vector<int64_t> folded(folds ? values.size() : 0);
  for (uint64_t step = steps.first; step < steps.end(); ++step) {
    for (const Layer& layer : layers) add_layer(layer, step, first, folds ? folded : values);
    for (size_t i = 0; i < folded.size(); ++i) {
      values[i] += std::min(std::exchange(folded[i], 0), kMaxStepNs);
    }
  }
  if (steps.count <= kBlockSteps) return;
  for (int64_t& ns : values) ns = std::min(ns, kMaxStepNs * kBlockSteps);
}

void TileGrid::add_layer(const Layer& layer, uint64_t step, uint32_t first,
                         std::span<int64_t> sums) const {
  const RankRange wanted = {first, static_cast<uint32_t>(sums.size())};
  const RowRun* run = first_past(tile_.runs_of(step), first);
  for (const Stretch* stretch = first_past<Stretch>(layer, first);
       stretch != std::to_address(layer.end()) && stretch->places.first < wanted.end(); ++stretch) {
    for (RankRange left = stretch->places.within(wanted); left.count > 0;) {
      while (run->places.end() <= left.first) ++run;
      const RankRange part = left.within(run->places);
      if (run->slab) {
        run->slab.values(stretch->own_region)
            .add_to(sums.subspan(part.first - first, part.count),
                    run->first_row + part.first - run->places.first);
      }
      left = {part.end(), left.count - part.count};
    }
  }
}

// Only where all ranks have the region at one place, as they mostly do.
void TileGrid::prefetch(size_t window, size_t region) const {
  if (layers_[region].size() != 1 || layers_[region][0].size() != 1) return;
  for (const RowRun& run : tile_.runs_of(steps_[window].first)) {
    // A slab may hold several steps, and then the first has fetched it.
    if (run.slab && run.first_row == 0)
      run.slab.values(layers_[region][0][0].own_region).prefetch();
  }
}

}  // namespace laggard::tree
