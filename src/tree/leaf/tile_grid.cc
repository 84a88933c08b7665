#include "tree/leaf/tile_grid.h"

#include <algorithm>
#include <array>
#include <utility>

#include "model/error.h"

namespace laggard::tree {
namespace {

constexpr size_t kNowhere = SIZE_MAX;
// With shorter runs, reading line by line would fetch each slab again for every region.
constexpr size_t kLeastMeanRun = 8;
constexpr size_t kRegionsAhead = 3;  // To prefetch.

auto lines_of_regions(const SharedRegions& regions) {
  std::unordered_map<std::string_view, size_t> named;
  for (size_t place = 0; const Region& region : regions) named.emplace(region.name, place++);
  return [named = std::move(named)](const Region& own) {
    if (own.is_count()) return kNowhere;
    auto found = named.find(own.name);
    if (found == named.end()) found = named.find(own.whole());
    if (found == named.end()) {
      found = named.find(own.kind == RegionKind::kWait ? kOtherWaits : kOtherWork);
    }
    return found == named.end() ? kNowhere : found->second;
  };
}

auto lines_of_counts(std::span<const std::string> counts) {
  return [counts](const Region& own) -> size_t {
    const auto found = own.is_count() ? std::ranges::find(counts, own.name) : counts.end();
    return found == counts.end() ? kNowhere : found - counts.begin();
  };
}

}  // namespace

TileGrid::TileGrid(const TileView& tile, const SharedRegions& regions,
                   std::vector<StepRange> windows)
    : TileGrid(tile, regions.size(), lines_of_regions(regions), std::move(windows)) {}

TileGrid::TileGrid(const TileView& tile, std::span<const std::string> counts,
                   std::vector<StepRange> windows)
    : TileGrid(tile, counts.size(), lines_of_counts(counts), std::move(windows)) {}

TileGrid::TileGrid(const TileView& tile, size_t lines,
                   const std::function<size_t(const Region&)>& line_of,
                   std::vector<StepRange> windows)
    : GridSource(windows.size(), lines, tile.ranks), tile_(tile), steps_(std::move(windows)) {
  for (const StepRange window : steps_) {
    for (uint64_t step = window.first; step < window.end(); ++step) check_rows(step);
  }
  for (const HeardProcess& process : tile_.processes) {
    const auto [entry, is_new] = by_table_.try_emplace(process.table.get());
    if (is_new && process.table)
      std::ranges::transform(*process.table, std::back_inserter(entry->second), line_of);
    mappings_.push_back(&entry->second);
  }
  if (!lines_lie_together() || !find_shared_places()) pack_again();
}

void TileGrid::check_rows(uint64_t step) const {
  for (const RowRun& run : tile_.runs_of(step)) {
    for (uint32_t place = run.places.first; !run.slab && place < run.places.end(); ++place) {
      if (tile_.processes[place].why_no_row(step) == format::Gap::UNKNOWN) continue;
      throw Error("rank {} has no row here for step {}", tile_.ranks.first + place, step);
    }
  }
}

// False if ranks name their regions and counts in different orders.
bool TileGrid::find_shared_places() {
  places_.assign(regions(), kNowhere);
  const Mapping& longest = **std::ranges::max_element(mappings_, {}, &Mapping::size);
  for (size_t place = 0; place < longest.size(); ++place) {
    if (longest[place] != kNowhere && std::exchange(places_[longest[place]], place) != kNowhere)
      return false;
  }
  return std::ranges::all_of(by_table_, [&](const auto& entry) {
    return std::equal(entry.second.begin(), entry.second.end(), longest.begin());
  });
}

// They do unless steps are summed, or neighbours are on other hosts.
bool TileGrid::lines_lie_together() const {
  if (std::ranges::any_of(steps_, [](StepRange window) { return window.count > 1; })) return false;
  size_t runs = 0;
  for (const std::vector<RowRun>& of_step : tile_.runs) runs += of_step.size();
  return runs <= tile_.steps.count * (ranks().count / kLeastMeanRun + 2);
}

// Each slab is read from end to end, which the processor can fetch ahead.
void TileGrid::pack_again() {
  Grid window_ns(1, regions(), ranks());
  for (const StepRange window : steps_) {
    // No real run comes near this, but the summary and the codec rely on it.
    const int64_t most_ns = kMaxStepNs * std::min<int64_t>(window.count, kBlockSteps);
    for (uint64_t step = window.first; step < window.end(); ++step) {
      for (const RowRun& run : tile_.runs_of(step)) {
        if (run.slab) add_run(run, most_ns, window_ns);
      }
    }
    for (size_t region = 0; region < regions(); ++region) {
      const std::span<int64_t> sums = window_ns.line(0, region);
      for (int64_t& ns : sums) ns = std::min(ns, most_ns);
      lines_.push_back(pack_column(sums, line_bytes_.emplace_back()));
      std::ranges::fill(sums, 0);
    }
  }
}

void TileGrid::add_run(const RowRun& run, int64_t most_ns, Grid& plane) const {
  const auto mappings = std::span(mappings_).subspan(run.places.first, run.places.count);
  const bool alike = std::ranges::count(mappings, mappings[0]) == std::ssize(mappings);
  std::array<int64_t, kSlabRows> values;  // NOLINT(*-member-init)
  for (size_t own = 0; own < run.slab.regions(); ++own) {
    const Column column = run.slab.values(own);
    const auto region_of = [&](size_t i) {
      return own < mappings[i]->size() ? (*mappings[i])[own] : kNowhere;
    };
    if (alike && region_of(0) == kNowhere) continue;
    if (run.first_row == 0) run.values(own + kRegionsAhead).prefetch();
    // Narrow values cannot overflow.
    if (alike && column.is_narrow() && region_of(0) != kNowhere) {
      column.add_to(plane.line(0, region_of(0)).subspan(run.places.first, mappings.size()),
                    run.first_row);
      continue;
    }
    column.copy_to(std::span(values).first(mappings.size()), run.first_row);
    for (size_t i = 0; i < mappings.size(); ++i) {
      if (region_of(i) == kNowhere) continue;
      int64_t& sum = plane.line(0, region_of(i))[run.places.first + i];
      sum = std::min(sum + values[i], most_ns);
    }
  }
}

void TileGrid::read(size_t window, size_t region, uint32_t first, std::span<int64_t> values) const {
  if (!lines_.empty()) return lines_[window * regions() + region].copy_to(values, first);
  const RankRange wanted = {first, static_cast<uint32_t>(values.size())};
  const std::span<const RowRun> runs = tile_.runs_of(steps_[window].first);
  const auto lies_before = [first](const RowRun& run) { return run.places.end() <= first; };
  for (auto run = std::ranges::partition_point(runs, lies_before);
       run != runs.end() && run->places.first < wanted.end(); ++run) {
    const RankRange part = run->places.within(wanted);
    run->values(places_[region])
        .copy_to(values.subspan(part.first - first, part.count),
                 run->first_row + part.first - run->places.first);
  }
}

bool TileGrid::read_narrow(size_t window, size_t region, std::span<uint32_t> values) const {
  const auto copy = [](const Column& column, std::span<uint32_t> into, uint32_t first_row) {
    if (column.is_narrow()) column.copy_to(into, first_row);
    return column.is_narrow();
  };
  if (!lines_.empty()) return copy(lines_[window * regions() + region], values, 0);
  return std::ranges::all_of(tile_.runs_of(steps_[window].first), [&](const RowRun& run) {
    return copy(run.values(places_[region]), values.subspan(run.places.first, run.places.count),
                run.first_row);
  });
}

void TileGrid::prefetch(size_t window, size_t region) const {
  if (!lines_.empty()) return lines_[window * regions() + region].prefetch();
  for (const RowRun& run : tile_.runs_of(steps_[window].first)) {
    // A slab may hold several steps, and then the first has fetched it.
    if (run.first_row == 0) run.values(places_[region]).prefetch();
  }
}

}  // namespace laggard::tree
