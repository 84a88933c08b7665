#include "summary/summary.h"

#include <algorithm>

#include "model/check.h"
#include "summary/joint_lags.h"
#include "summary/line_tallier.h"
#include "summary/stalls.h"

namespace laggard {
namespace {

// Leaves each rank's total work in `work`, and the work regions' levels in `levels` if it has a
// place for them. It goes through the grid in the order in which a leaf's rows lie.
Tallies tally_grid(const BlockShape& shape, const GridSource& grid, Grid& work,
                   std::span<std::vector<Level>> levels) {
  const size_t ranks = grid.ranks().count;
  Tallies tallies(grid.windows(), grid.regions());
  LineTallier tallier(grid.ranks());
  std::vector<uint32_t> narrow(ranks);
  std::vector<int64_t> wide(ranks);
  for (size_t plane = 0; plane < grid.windows(); ++plane) {
    for (size_t region = 0; region < grid.regions(); ++region) {
      const auto take = [&](const auto& line) {
        tallies.at(plane, region) = tallier.tally(line);
        if (shape.regions[region].kind != RegionKind::kWork) return;
        add_line(line, work.line(plane, 0));
        if (levels.empty()) return;
        levels[region].reserve(grid.windows() * ranks);
        levels[region].insert(levels[region].end(), tallier.levels().begin(),
                              tallier.levels().end());
      };
      if (region + 1 < grid.regions()) grid.prefetch(plane, region + 1);
      if (grid.read_narrow(plane, region, narrow)) {
        take(narrow);
      } else {
        grid.read(plane, region, 0, wide);
        take(wide);
      }
    }
    tallies.total_work(plane) = tallier.tally(work.line(plane, 0));
  }
  return tallies;
}

void merge_tallies(Tallies& into, const Tallies& other) {
  for (size_t plane = 0; plane < into.planes(); ++plane) {
    for (size_t column = 0; column <= into.regions(); ++column) {
      Tally& tally = into.at(plane, column);
      tally.sum_ns += other.at(plane, column).sum_ns;
      for (const RankValue& entry : other.at(plane, column).slowest()) tally.enlist(entry);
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
  Grid work(windows.windows(), 1, windows.ranks());
  std::vector<std::vector<Level>> levels(shape.widened() ? 0 : windows.regions());
  summary.windows = tally_grid(shape, windows, work, levels);
  if (shape.widened()) return summary;
  const Sheet sheet = sheet_of(shape, windows.ranks(), levels, summary.windows);
  ExcursionFinder finder(sheet);
  for (const size_t region : finder.regions()) {
    if (!levels[region].empty()) finder.examine(region, levels[region]);
  }
  summary.stalls_dropped = !finder.examined_all();
  std::vector<Excursion> found = std::move(finder).finish(&work);
  add_joint_lags(sheet, levels, found);
  set_stalls(found, sheet, shape, windows, summary);
  return summary;
}

Tallies tally_counts(const GridSource& counts) {
  Tallies tallies(counts.windows(), counts.regions());
  LineTallier tallier(counts.ranks());
  std::vector<int64_t> line(counts.ranks().count);
  for (size_t plane = 0; plane < counts.windows(); ++plane) {
    for (size_t count = 0; count < counts.regions(); ++count) {
      counts.read(plane, count, 0, line);
      tallies.at(plane, count) = tallier.tally(line);
    }
  }
  return tallies;
}

void add_steps(const BlockShape& shape, const Summary& full_detail, Summary& widened) {
  LAGGARD_CHECK(shape.widened() && full_detail.windows.planes() == shape.saved_steps());
  if (shape.step_lists) {
    widened.steps = full_detail.windows;
    widened.counts.steps = full_detail.counts.windows;
  }
  widened.stalls = full_detail.stalls;
  widened.stalls_dropped = full_detail.stalls_dropped;
  if (!shape.step_lists) keep_worst_stalls(shape, widened);
}

void add_summary(Summary& into, const Summary& other) {
  merge_tallies(into.windows, other.windows);
  merge_tallies(into.counts.windows, other.counts.windows);
  into.stalls.insert(into.stalls.end(), other.stalls.begin(), other.stalls.end());
  into.stalls_dropped |= other.stalls_dropped;
}

void merge_summary(const BlockShape& shape, Summary& into, const Summary& other) {
  add_summary(into, other);
  keep_worst_stalls(shape, into);
}

}  // namespace laggard
