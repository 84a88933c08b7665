#include "query/lists.h"

namespace laggard::query {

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
  visit_plane(window.steps, summary.windows, window.plane, !lists_steps);
  const StepRange inside = lists_steps ? window.steps.within(selection.steps) : StepRange{};
  for (uint64_t step = inside.first; step < inside.end(); ++step) {
    visit_plane({step, 1}, summary.steps, window.step_plane + (step - window.steps.first), true);
  }
}

BlockLists::BlockLists(const Trace& trace, size_t block, const Selection& selection)
    : selection_(selection),
      group_(trace.groups().size() > 1 ? selection.group : std::nullopt),
      figures_(trace, block, group_) {}

void BlockLists::for_each(const Window& window, ListKind kind,
                          const std::function<void(const List&)>& visit) const {
  if (!group_) return for_each_list(figures_.reader(), window, selection_, kind, visit);
  const auto visit_list = [&](std::optional<size_t> column) {
    visit({window.steps, column, figures_.tally(figures_.summary().windows, window.plane, column),
           figures_.tolerance_ns(window.plane, column)});
  };
  if (kind == ListKind::kTotalWork) return visit_list(std::nullopt);
  for (const size_t column : selection_.columns) visit_list(column);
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
