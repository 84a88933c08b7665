#include "summary/summary.h"

#include <algorithm>

#include "model/check.h"
#include "summary/line_tallier.h"
#include "summary/stalls.h"

namespace laggard {
namespace {

// The finder should see a region's levels while they are in the cache. But with one region at a
// time, each would fetch all the total work again, and read the grid in short pieces.
constexpr size_t kRegionsAtOnce = 4;

// Leaves each rank's total work in `work`.
Tallies tally_grid(const BlockShape& shape, const GridSource& grid, ExcursionFinder* finder,
                   Grid& work) {
  const size_t ranks = grid.ranks().count;
  Tallies tallies(grid.windows(), grid.regions());
  LineTallier tallier(grid.ranks());
  work = Grid(grid.windows(), 1, grid.ranks());
  std::vector<uint32_t> narrow(ranks);
  std::vector<int64_t> wide(ranks);
  std::vector levels(kRegionsAtOnce, std::vector<Level>(grid.windows() * ranks));
  const auto levels_of = [&](size_t plane, size_t region) {
    return std::span(levels[region % kRegionsAtOnce]).subspan(plane * ranks, ranks);
  };
  const auto is_work = [&](size_t region) {
    return shape.regions[region].kind == RegionKind::kWork;
  };
  const auto tally_line = [&](size_t plane, size_t region) {
    const auto take = [&](const auto& line) {
      tallies.at(plane, region) = tallier.tally(line, levels_of(plane, region));
      if (is_work(region)) add_line(line, work.line(plane, 0));
    };
    if (plane + 1 < grid.windows()) grid.prefetch(plane + 1, region);
    if (grid.read_narrow(plane, region, narrow)) return take(narrow);
    grid.read(plane, region, 0, wide);
    take(wide);
  };
  for (size_t first = 0; first < grid.regions(); first += kRegionsAtOnce) {
    const size_t end = std::min(first + kRegionsAtOnce, grid.regions());
    for (size_t plane = 0; plane < grid.windows(); ++plane) {
      for (size_t region = first; region < end; ++region) tally_line(plane, region);
    }
    for (size_t region = first; region < end && finder != nullptr; ++region) {
      if (is_work(region)) finder->examine(region, levels[region % kRegionsAtOnce]);
    }
  }
  for (size_t plane = 0; plane < grid.windows(); ++plane) {
    tallies.total_work(plane) = tallier.tally(work.line(plane, 0), levels_of(plane, 0));
  }
  return tallies;
}

void merge_tallies(Tallies& into, const Tallies& other) {
  for (size_t plane = 0; plane < into.planes(); ++plane) {
    for (size_t column = 0; column <= into.regions(); ++column) {
      Tally& tally = into.at(plane, column);
      const Tally& more = other.at(plane, column);
      std::array<RankValue, size_t{2} * kSlowest> both;
      std::ranges::merge(tally.slowest(), more.slowest(), both.begin(), slower);
      tally.sum_ns += more.sum_ns;
      tally.listed = std::min(tally.listed + more.listed, kSlowest);
      std::copy_n(both.begin(), tally.listed, tally.entries.begin());
    }
  }
}

}  // namespace

int64_t Tallies::max_ns(const BlockShape& shape, size_t plane) const {
  int64_t most_ns = 0;
  for (size_t region = 0; region < regions_ - (shape.folded ? 2 : 0); ++region) {
    most_ns = std::max(most_ns, at(plane, region).max_ns());
  }
  return most_ns;
}

Summary summarize_tile(const BlockShape& shape, const GridSource& windows) {
  Summary summary;
  summary.most_stalls = stall_limit(shape);
  Grid work;
  if (shape.widened()) {
    summary.windows = tally_grid(shape, windows, nullptr, work);
    return summary;
  }
  ExcursionFinder finder(sheet_of(shape, windows));
  summary.windows = tally_grid(shape, windows, &finder, work);
  summary.stalls_dropped = !finder.examined_all();
  set_stalls(std::move(finder).finish(&work), shape, windows, summary);
  return summary;
}

void add_steps(const BlockShape& shape, const Summary& full_detail, Summary& widened) {
  LAGGARD_CHECK(shape.widened() && full_detail.windows.planes() == shape.saved_steps());
  if (shape.step_lists) widened.steps = full_detail.windows;
  widened.stalls = full_detail.stalls;
  widened.stalls_dropped = full_detail.stalls_dropped;
  if (!shape.step_lists) keep_worst_stalls(shape, widened);
}

void add_summary(Summary& into, const Summary& other) {
  merge_tallies(into.windows, other.windows);
  into.stalls.insert(into.stalls.end(), other.stalls.begin(), other.stalls.end());
  into.stalls_dropped |= other.stalls_dropped;
}

void merge_summary(const BlockShape& shape, Summary& into, const Summary& other) {
  add_summary(into, other);
  keep_worst_stalls(shape, into);
}

}  // namespace laggard
