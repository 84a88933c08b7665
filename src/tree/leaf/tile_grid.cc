#include "tree/leaf/tile_grid.h"

#include <algorithm>
#include <utility>

#include "model/error.h"

namespace laggard::tree {
namespace {

constexpr size_t kNowhere = SIZE_MAX;
// With shorter runs, reading line by line would fetch each slab again for every region.
constexpr size_t kLeastMeanRun = 8;

// No real run comes near this or kMaxStepNs, but the summary and the codec rely on them.
constexpr int64_t kMaxWindowNs = kMaxStepNs * kBlockSteps;

}  // namespace

TileGrid::TileGrid(const TileView& tile, const SharedRegions& regions,
                   std::vector<StepRange> windows)
    : GridSource(windows.size(), regions.size(), tile.ranks),
      tile_(tile),
      steps_(std::move(windows)) {
  for (const StepRange window : steps_) {
    for (uint64_t step = window.first; step < window.end(); ++step) check_rows(step);
  }
  map_regions(regions);
  if (!lines_lie_together()) pack_again();
}

void TileGrid::check_rows(uint64_t step) const {
  for (const RowRun& run : tile_.runs_of(step)) {
    for (uint32_t place = run.places.first; !run.slab && place < run.places.end(); ++place) {
      if (tile_.processes[place].why_no_row(step) == format::Gap::UNKNOWN) continue;
      throw Error("rank {} has no row here for step {}", tile_.ranks.first + place, step);
    }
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
  for (const HeardProcess& process : tile_.processes) {
    const auto [entry, is_new] = by_table_.try_emplace(process.table.get());
    if (is_new && process.table) {
      std::ranges::transform(*process.table, std::back_inserter(entry->second), region_of);
    }
    mappings_.push_back(&entry->second);
  }
}

// They do unless ranks name their regions in different orders, or neighbours are on other hosts.
bool TileGrid::lines_lie_together() const {
  for (const auto& [table, mapping] : by_table_) {
    for (size_t place = 0; place < mapping.size(); ++place) {
      if (mapping[place] != (place < regions() ? place : kNowhere)) return false;
    }
  }
  size_t runs = 0;
  for (const std::vector<RowRun>& of_step : tile_.runs) runs += of_step.size();
  return runs <= tile_.steps.count * (ranks().count / kLeastMeanRun + 2);
}

void TileGrid::pack_again() {
  Grid step_ns(1, regions(), ranks());
  Grid window_ns(1, regions(), ranks());
  for (const StepRange window : steps_) {
    for (uint64_t step = window.first; step < window.end(); ++step) {
      add_step(step, step_ns);
      for (size_t region = 0; region < regions(); ++region) {
        const std::span<int64_t> sums = window_ns.line(0, region);
        const std::span<int64_t> more = step_ns.line(0, region);
        for (size_t i = 0; i < sums.size(); ++i) {
          sums[i] =
              std::min(sums[i] + std::min(std::exchange(more[i], 0), kMaxStepNs), kMaxWindowNs);
        }
      }
    }
    for (size_t region = 0; region < regions(); ++region) {
      lines_.push_back(pack_column(window_ns.line(0, region), line_bytes_.emplace_back()));
      std::ranges::fill(window_ns.line(0, region), 0);
    }
  }
}

void TileGrid::add_step(uint64_t step, Grid& plane) const {
  for (const RowRun& run : tile_.runs_of(step)) {
    for (size_t own = 0; run.slab && own < run.slab.regions(); ++own) {
      const Column column = run.slab.values(own);
      for (uint32_t i = 0; i < run.places.count; ++i) {
        const uint32_t place = run.places.first + i;
        const Mapping& mapping = *mappings_[place];
        if (own >= mapping.size() || mapping[own] == kNowhere) continue;
        plane.line(0, mapping[own])[place] += column.at(run.first_row + i);
      }
    }
  }
}

void TileGrid::read(size_t window, size_t region, uint32_t first, std::span<int64_t> values) const {
  if (!lines_.empty()) return lines_[window * regions() + region].copy_to(values, first);
  std::ranges::fill(values, 0);
  const StepRange steps = steps_[window];
  for (uint64_t step = steps.first; step < steps.end(); ++step)
    add_runs(step, region, first, values);
  if (steps.count <= kBlockSteps) return;
  for (int64_t& ns : values) ns = std::min(ns, kMaxWindowNs);
}

bool TileGrid::read_narrow(size_t window, size_t region, std::span<uint32_t> values) const {
  const auto copy = [](const Column& column, std::span<uint32_t> into, uint32_t first_row) {
    if (column.is_narrow()) column.copy_to(into, first_row);
    return column.is_narrow();
  };
  if (!lines_.empty()) return copy(lines_[window * regions() + region], values, 0);
  return steps_[window].count == 1 &&
         std::ranges::all_of(tile_.runs_of(steps_[window].first), [&](const RowRun& run) {
           return copy(run.slab ? run.slab.values(region) : Column{},
                       values.subspan(run.places.first, run.places.count), run.first_row);
         });
}

void TileGrid::add_runs(uint64_t step, size_t region, uint32_t first,
                        std::span<int64_t> sums) const {
  const RankRange wanted = {first, static_cast<uint32_t>(sums.size())};
  const std::span<const RowRun> runs = tile_.runs_of(step);
  const auto lies_before = [first](const RowRun& run) { return run.places.end() <= first; };
  for (auto run = std::ranges::partition_point(runs, lies_before);
       run != runs.end() && run->places.first < wanted.end(); ++run) {
    if (!run->slab) continue;
    const RankRange part = run->places.within(wanted);
    run->slab.values(region).add_to(sums.subspan(part.first - first, part.count),
                                    run->first_row + part.first - run->places.first);
  }
}

void TileGrid::prefetch(size_t window, size_t region) const {
  if (!lines_.empty()) return lines_[window * regions() + region].prefetch();
  for (const RowRun& run : tile_.runs_of(steps_[window].first)) {
    // A slab may hold several steps, and then the first has fetched it.
    if (run.slab && run.first_row == 0) run.slab.values(region).prefetch();
  }
}

}  // namespace laggard::tree
