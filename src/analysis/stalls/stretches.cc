#include "analysis/stalls/stretches.h"

#include <set>

#include "model/sequences.h"
#include "query/progress.h"

namespace laggard::analysis {
namespace {

std::vector<Range<size_t>> stretches_of(const query::Trace& trace, StepRange steps,
                                        size_t most_lists) {
  const Range<size_t> all = trace.blocks(steps);
  std::vector<Range<size_t>> stretches = {{all.first, 0}};
  for (size_t lists = 0; const size_t index : indexes(all.first, all.end())) {
    if (lists >= most_lists) {
      stretches.push_back({index, 0});
      lists = 0;
    }
    lists += cost_in_lists(trace.block(index));
    ++stretches.back().count;
  }
  return stretches;
}

void keep_worst(size_t most, Stragglers& found) {
  sort_episodes(found);
  for (const auto& [list, more] : {std::pair(&found.episodes, &found.more_episodes),
                                   {&found.periodic, &found.more_periodic}}) {
    // A table has one row for a whole series, and must be able to have as many rows.
    std::set<std::tuple<uint32_t, uint32_t, uint64_t>> series;
    size_t seen = 0, rows = 0;
    *more += std::erase_if(*list, [&](const Episode& of) {
      const bool is_row = rows < most && (of.period == 0 ||
                                          series.emplace(of.column, of.ranks[0], of.period).second);
      rows += is_row ? 1 : 0;
      return ++seen > most && !is_row;
    });
  }
  found.spells = {};
}

// What begins before `first_step` has been found in the stretch before.
void take_in(Stragglers some, uint64_t first_step, Stragglers& all) {
  const auto is_earlier = [&](const Spell& of) { return of.steps.first < first_step; };
  std::erase_if(some.episodes, is_earlier);
  std::erase_if(some.periodic, is_earlier);
  std::erase_if(some.spells, is_earlier);
  const auto take = [](auto& from, auto& into) {
    into.empty() ? into.swap(from) : append(into, from);
  };
  take(some.episodes, all.episodes);
  take(some.periodic, all.periodic);
  take(some.spells, all.spells);
  append(all.unreadable, some.unreadable);
  for (const auto steps :
       {&Stragglers::unsearched_steps, &Stragglers::overfull_steps, &Stragglers::load_steps,
        &Stragglers::summed_steps, &Stragglers::blind_steps, &Stragglers::ticks})
    all.*steps += some.*steps;
}

}  // namespace

Stragglers search_stretches(const query::Trace& trace, const query::Selection& selection,
                            const StretchLimits& limits, Series* series) {
  // Output that comes too seldom for one stretch to show its period is sought among the worst.
  constexpr size_t kLeastKept = 2000;
  const std::vector<Range<size_t>> stretches = stretches_of(trace, selection.steps, limits.lists);
  const StepRange whole = selection.steps.within({0, trace.steps()});
  const auto start_of = [&](size_t i) {
    if (i == stretches.size()) return whole.end();
    return i == 0 ? whole.first : trace.block(stretches[i].first).steps().first;
  };
  std::optional<query::Progress> progress;
  if (stretches.size() > 1) progress.emplace("Reading the lists", stretches.size());
  Stragglers all;
  for (const size_t i : indexes(stretches.size())) {
    query::Selection own = selection;
    own.steps = {start_of(i), start_of(i + 1) - start_of(i)};
    StragglerSearch search(trace, own, limits.most_values / static_cast<double>(stretches.size()),
                           Leads::kFollowed);
    if (series != nullptr)
      add_blocks(trace, mapped(indexes(stretches[i].first, stretches[i].end()), std::identity()),
                 std::bind_front(&StragglerSearch::add, &search), *series);
    take_in(search.finish(), i == 0 ? 0 : own.steps.first, all);
    if (limits.most_kept) keep_worst(std::max(*limits.most_kept, kLeastKept), all);
    if (progress) progress->advance();
  }
  if (stretches.size() > 1) {
    sort_episodes(all);
    mark_long_periods(whole, kLeastKept, all);
    sort_episodes(all);
  }
  if (limits.most_kept) keep_worst(*limits.most_kept, all);
  return all;
}

Stragglers find_stragglers(const query::Trace& trace, const query::Selection& selection,
                           double most_values) {
  return search_stretches(trace, selection, {most_values});
}

}  // namespace laggard::analysis
