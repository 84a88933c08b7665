// Lists the times that processes took far longer than they usually do. The writer's stalls are
// judged again, and the decoded values searched for more; docs/stragglers.md has the rules.
// Searching uses all workers.
#pragma once

#include <boost/container/small_vector.hpp>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "analysis/series/coverage.h"
#include "analysis/stalls/digests.h"
#include "analysis/stalls/value_search.h"
#include "analysis/wording/document.h"
#include "query/selection.h"
#include "summary/summary.h"

namespace laggard::analysis {

// The spell is that of the rank that was hit worst. Ranks stall side by side, so its excess is the
// most by which the episode can have delayed the run.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not throw.
struct Episode : Spell {
  boost::container::small_vector<uint32_t, 2> ranks;  // Rising.
  int64_t all_ranks_excess_ns = 0;
  uint64_t period = 0;  // The steps from one recurrence to the next, if it is periodic.

  std::span<const uint32_t> rank_span() const { return {ranks.data(), ranks.size()}; }
};

// Each list has the worst first.
struct Stragglers {
  std::vector<Episode> episodes;
  // Rank 0 or evenly spaced ranks at even intervals, as writers of output are.
  std::vector<Episode> periodic;
  std::vector<Spell> spells;  // Each rank's part in `episodes`. These alone are in no order.
  // So many milder ones were not kept in each list.
  uint64_t more_episodes = 0;
  uint64_t more_periodic = 0;
  std::vector<Unreadable> unreadable;
  // Of the selected blocks' steps: those whose values were not searched, and those that had more
  // stalls than the writer had room for, or the search time.
  uint64_t unsearched_steps = 0;
  uint64_t overfull_steps = 0;
  uint64_t load_steps = 0;  // Those in which a rise was taken for load that moves.
  // Those whose work is known only by windows, those of blocks that are one window, and ticks.
  uint64_t summed_steps = 0;
  uint64_t blind_steps = 0;
  uint64_t ticks = 0;

  uint64_t episode_count() const { return episodes.size() + more_episodes; }
  uint64_t periodic_count() const { return periodic.size() + more_periodic; }
};

// Fills the two lists. All spells take part in what recurs, but only selected ones are listed.
void list_episodes(const query::Trace& trace, const std::vector<Spell>& spells, StepRange searched,
                   const query::Selection& selection, Stragglers& found);

// For lists that were joined from several searches: finds the periods that were too long for each,
// `among` the first so many episodes.
void mark_long_periods(StepRange searched, size_t among, Stragglers& found);
// Puts the worst first.
void sort_episodes(Stragglers& found);

// About three seconds of one core. In a selection with more values, the lists say where to look.
inline constexpr double kUsualSearchValues = 5e8;

// What to do in such a selection. Only `stragglers` has time to look.
enum class Leads : bool { kIgnored, kFollowed };

// For a caller that reads the blocks' summaries anyway. The trace must outlive it.
class StragglerSearch {
 public:
  StragglerSearch(const query::Trace& trace, query::Selection selection, double most_values,
                  Leads leads);

  bool searches_all_values() const { return whole_; }

  // From any thread and in any order, but once for a block.
  void add(size_t block, const Summary& summary) { digests_.add(block, summary); }
  // Once. It reads whatever else it needs.
  Stragglers finish();

 private:
  std::vector<Chapter> choose_chapters() const;

  const query::Trace& trace_;
  query::Selection selection_;
  double most_values_;
  Leads leads_;
  Digests digests_;
  bool whole_;  // All selected values will be searched.
};

Stragglers find_stragglers(const query::Trace& trace, const query::Selection& selection,
                           double most_values = kUsualSearchValues);

// Whether the trace ends before the episode does, so that it may be a lasting change.
bool is_ongoing(const query::Trace& trace, const Episode& episode);
// Whether the tracer kept some core for as long at about that time.
bool may_be_tracer(const query::Trace& trace, const Episode& episode);

// At most `most` rows, and one for each periodic series.
Table episode_table(const query::Trace& trace, std::span<const Episode> episodes, size_t most,
                    const query::RankGrid& grid = {});
// A sentence for each way in which the list may be incomplete.
std::vector<std::string> describe_limits(const Stragglers& found);
// That the periodic episodes are not among the others.
std::string describe_periodic(const Stragglers& found);
std::string to_json_line(const query::Trace& trace, const Episode& episode);

}  // namespace laggard::analysis
