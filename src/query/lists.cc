#include "query/lists.h"

#include <algorithm>

#include "query/borrowed_grid.h"

namespace laggard::query {
namespace {

void add_value(Tally& tally, RankValue value) {
  tally.sum_ns += value.ns;
  if (tally.listed == kSlowest && !slower(value, tally.entries.back())) return;
  tally.listed = std::min(tally.listed + 1, kSlowest);
  size_t place = tally.listed - 1;
  for (; place > 0 && slower(value, tally.entries[place - 1]); --place) {
    tally.entries[place] = tally.entries[place - 1];
  }
  tally.entries[place] = value;
}

}  // namespace

void for_each_list(const BlockReader& reader, const Window& window, const Selection& selection,
                   ListKind kind, const std::function<void(const List&)>& visit) {
  const auto visit_plane = [&](StepRange steps, const Tallies& tallies, size_t plane, bool finest) {
    if (kind == ListKind::kTotalWork)
      return visit({steps, {}, tallies.total_work(plane), 0, finest});
    for (const size_t column : selection.columns) {
      visit({steps, column, reader.tally(tallies, plane, column), 0, finest});
    }
  };
  const Summary& summary = reader.summary();
  const bool lists_steps = window.steps.count > 1 && reader.block().shape.step_lists;
  visit_plane(window.steps, summary.windows, window.row, !lists_steps);
  const StepRange inside = lists_steps ? window.steps.within(selection.steps) : StepRange{};
  for (uint64_t step = inside.first; step < inside.end(); ++step) {
    visit_plane({step, 1}, summary.steps, window.step_row + (step - window.steps.first), true);
  }
}

BlockLists::BlockLists(const Trace& trace, size_t block, const Selection& selection)
    : trace_(trace), selection_(selection), reader_(trace, block) {
  if (selection.group && trace.groups().size() > 1) tally_group(selection.peers(trace));
}

void BlockLists::tally_group(const std::vector<RankRange>& group) {
  const std::vector<Region>& regions = trace_.regions();
  Tallies& tallies = of_group_.emplace(reader_.block().shape.windows.size(), regions.size());
  BorrowedGrid grid;
  for (const uint32_t tile : Selection{.ranks = group, .columns = {}}.tiles(trace_.tiling())) {
    reader_.decode_tile(tile, grid);
    const std::vector<uint32_t> ranks =
        Selection{.ranks = overlap(group, {grid.ranks()}), .columns = {}}.rank_list();
    for (size_t plane = 0; plane < grid.windows(); ++plane) {
      std::vector<int64_t> work_ns(ranks.size());
      for (size_t column = 0; column < regions.size(); ++column) {
        const auto line = grid.line(plane, column);
        for (size_t i = 0; i < ranks.size(); ++i) {
          const int64_t ns = line[ranks[i] - grid.ranks().first];
          add_value(tallies.at(plane, column), {ranks[i], ns});
          if (regions[column].kind == RegionKind::kWork) work_ns[i] += ns;
        }
      }
      for (size_t i = 0; i < ranks.size(); ++i) {
        add_value(tallies.total_work(plane), {ranks[i], work_ns[i]});
      }
    }
  }
}

int64_t BlockLists::error_ns(size_t plane, std::optional<size_t> column) const {
  if (trace_.ranks() <= kSlowest) return 0;
  if (column) return reader_.tolerance_ns(plane, *column);
  int64_t sum_ns = 0;
  for (size_t work = 0; work < trace_.regions().size(); ++work) {
    if (trace_.regions()[work].kind == RegionKind::kWork)
      sum_ns += reader_.tolerance_ns(plane, work);
  }
  return sum_ns;
}

void BlockLists::for_each(const Window& window, ListKind kind,
                          const std::function<void(const List&)>& visit) const {
  if (!of_group_) return for_each_list(reader_, window, selection_, kind, visit);
  const size_t plane = window.row;
  if (kind == ListKind::kTotalWork) {
    return visit({window.steps, {}, of_group_->total_work(plane), error_ns(plane, {})});
  }
  for (const size_t column : selection_.columns) {
    visit({window.steps, column, of_group_->at(plane, column), error_ns(plane, column)});
  }
}

std::vector<std::span<const Window>> split_by_block(std::span<const Window> windows) {
  std::vector<std::span<const Window>> pieces;
  while (!windows.empty()) {
    size_t count = 1;
    while (windows[0].saved() && count < windows.size() && windows[count].saved() &&
           windows[count].block == windows[0].block) {
      ++count;
    }
    pieces.push_back(windows.first(count));
    windows = windows.subspan(count);
  }
  return pieces;
}

}  // namespace laggard::query
