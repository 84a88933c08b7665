#include "tree/grid_builder.h"

#include <algorithm>
#include <array>

#include "model/error.h"

namespace laggard::tree {
namespace {

constexpr uint16_t kNowhere = UINT16_MAX;

// No real run comes near `most_ns`, but the summary and the codec rely on it.
void add_up(int64_t& sum, int64_t more, int64_t most_ns) { sum = std::min(sum + more, most_ns); }

}  // namespace

GridBuilder::GridBuilder(const TileView& tile, const BlockShape& shape)
    : tile_(tile), shape_(shape) {
  std::unordered_map<std::string_view, uint16_t> named;
  for (uint16_t place = 0; const Region& region : shape.regions)
    named.emplace(region.name, place++);
  const auto region_of = [&](const Region& own) {
    auto found = named.find(own.name);
    if (found == named.end()) {
      found = named.find(own.kind == RegionKind::kWait ? kOtherWaits : kOtherWork);
    }
    return found == named.end() ? kNowhere : found->second;
  };
  for (const Process& process : tile.processes) {
    const auto [entry, is_new] = by_table_.try_emplace(process.table.get());
    Mapping& mapping = entry->second;
    mappings_.push_back(&mapping);
    if (!is_new || !process.table) continue;
    for (const Region& own : *process.table) {
      const size_t place = mapping.regions.size();
      const uint16_t region = mapping.regions.emplace_back(region_of(own));
      mapping.is_straight &= region == (place < shape.regions.size() ? place : kNowhere);
    }
  }
}

void GridBuilder::build_steps(Grid& steps) const {
  steps.reshape(shape_.saved_steps(), shape_.regions.size(), tile_.ranks);
  size_t plane = 0;
  for (const StepRange& window : shape_.windows) {
    for (uint64_t step = window.first; step < window.end(); ++step) {
      build_plane(step, steps, plane++);
    }
  }
}

void GridBuilder::build_windows(Grid& one_step, Grid& windows) const {
  one_step.reshape(1, shape_.regions.size(), tile_.ranks);
  windows.reshape(shape_.windows.size(), shape_.regions.size(), tile_.ranks);
  for (size_t plane = 0; plane < shape_.windows.size(); ++plane) {
    const StepRange window = shape_.windows[plane];
    build_plane(window.first, windows, plane);
    for (uint64_t step = window.first + 1; step < window.end(); ++step) {
      build_plane(step, one_step, 0);
      for (size_t region = 0; region < windows.regions(); ++region) {
        const std::span<int64_t> sums = windows.line(plane, region);
        const std::span<const int64_t> more = one_step.line(0, region);
        for (size_t i = 0; i < sums.size(); ++i) add_up(sums[i], more[i], kMaxStepNs * kBlockSteps);
      }
    }
  }
}

void GridBuilder::build_plane(uint64_t step, Grid& grid, size_t plane) const {
  for (const RowRun& run : tile_.runs_of(step)) {
    const auto line = [&](size_t region) {
      return grid.line(plane, region).subspan(run.places.first, run.places.count);
    };
    const bool is_straight = std::ranges::all_of(
        std::span(mappings_).subspan(run.places.first, run.places.count), &Mapping::is_straight);
    size_t region = 0;
    if (!run.slab) {
      check_finished(step, run.places);
    } else if (is_straight) {
      const size_t copied = std::min<size_t>(run.slab.regions(), grid.regions());
      for (Column column = run.values(); region < copied; column = column.next()) {
        column.copy_to(line(region++));
      }
    }
    for (; region < grid.regions(); ++region) std::ranges::fill(line(region), 0);
    if (run.slab && !is_straight) add_by_table(run, grid, plane);
  }
}

void GridBuilder::check_finished(uint64_t step, RankRange places) const {
  for (uint32_t place = places.first; place < places.end(); ++place) {
    if (tile_.processes[place].why_no_row(step) == format::Gap::UNKNOWN) continue;
    throw Error("rank {} has no row here for step {}", tile_.ranks.first + place, step);
  }
}

void GridBuilder::add_by_table(const RowRun& run, Grid& grid, size_t plane) const {
  std::array<int64_t, kSlabRows> values;  // NOLINT(*-member-init): filled as far as used.
  Column column = run.values();
  for (size_t own = 0; own < run.slab.regions(); ++own, column = column.next()) {
    column.copy_to({values.data(), run.places.count});
    for (uint32_t i = 0; i < run.places.count; ++i) {
      const uint32_t place = run.places.first + i;
      const std::vector<uint16_t>& regions = mappings_[place]->regions;
      if (own >= regions.size() || regions[own] == kNowhere) continue;
      add_up(grid.line(plane, regions[own])[place], values[i], kMaxStepNs);
    }
  }
}

}  // namespace laggard::tree
