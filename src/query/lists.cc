#include "query/lists.h"
#include "query/means.h"

namespace laggard::query {

BlockLists::BlockLists(const Trace& trace, size_t block, const Selection& selection)
    : trace_(trace),
      selection_(selection),
      group_(trace.groups().size() > 1 ? selection.group : std::nullopt),
      figures_(trace, block, group_) {}

// A stored list takes in absent ranks as ties at zero. All ranks outside it then have zero too, so
// the lowest of those that are present get their places.
Tally without_absent(const Trace& trace, std::optional<size_t> group, const Tally& stored,
                     uint64_t step) {
  Tally tally = {.sum_ns = stored.sum_ns};
  for (const RankValue& entry : stored.slowest()) {
    if (trace.presence().has(entry.rank, step)) tally.enlist(entry);
  }
  if (tally.listed == stored.listed) return tally;
  const std::vector<RankRange> all = {{0, trace.ranks()}};
  for (const RankRange ranks :
       trace.presence().among(group ? trace.groups()[*group].ranks : all, step)) {
    for (uint32_t rank = ranks.first; rank < ranks.end() && tally.listed < stored.listed; ++rank) {
      if (std::ranges::count(tally.slowest(), rank, &RankValue::rank) == 0) tally.enlist({rank, 0});
    }
  }
  return tally;
}

void BlockLists::for_each(const Window& window, ListKind kind,
                          const std::function<void(const List&)>& visit) const {
  const Summary& summary = figures_.summary();
  const bool is_decoded = group_ || (kind == ListKind::kTotalWork && figures_.decodes_totals());
  const auto visit_plane = [&](StepRange steps, const Tallies& tallies, size_t plane, bool finest) {
    const double running = ranks_in_mean(trace_, steps, group_, tallies, plane);
    const auto visit_list = [&](std::optional<size_t> column) {
      const bool folded = column && figures_.reader().block().may_have_folded(*column);
      const int64_t error_ns =
          (is_decoded || folded ? figures_.tolerance_ns(window.plane, column) : 0) +
          (column ? figures_.reader().sampling_error_ns(window.plane, *column) : 0);
      visit({steps, column,
             without_absent(trace_, group_, figures_.tally(tallies, plane, column), steps.first),
             running, folded, error_ns, finest});
    };
    if (kind == ListKind::kTotalWork) return visit_list(std::nullopt);
    std::ranges::for_each(selection_.columns, visit_list);
  };
  const bool lists_steps = !is_decoded && window.steps.count > 1 && summary.steps.planes() > 0;
  visit_plane(window.steps, summary.windows, window.plane, !lists_steps);
  const StepRange inside = lists_steps ? window.steps.within(selection_.steps) : StepRange{};
  for (uint64_t step = inside.first; step < inside.end(); ++step)
    visit_plane({step, 1}, summary.steps, window.step_plane + (step - window.steps.first), true);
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
