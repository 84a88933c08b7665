// The searches for causes, in the order in which they run. Each takes what it finds out of the
// replay, so that the next sees what is left. They use all workers.
#pragma once

#include <vector>

#include "analysis/causes/account.h"
#include "analysis/causes/leftover.h"
#include "analysis/causes/regrids.h"
#include "analysis/sample/replay.h"

namespace laggard::analysis {

using Kind = Finding::Kind;
using Shape = When::Shape;

// A part of the run, or of the work, bears a claim out if it shows this share of the excess.
inline constexpr double kBorneOut = 0.35;
// Nothing is said of "every" step unless this share shows it.
inline constexpr double kNearlyAll = 0.8;

// Ranks that could not run, as the scheduler counted.
void take_interference(Replay& replay, std::vector<Cause>& causes);

// One or two steps that were long for all ranks. They are set aside.
void take_long_steps(Replay& replay, std::vector<Cause>& causes);

// Regions that the ranks run one after another. Ticks show that as imbalance, so the account
// changes too.
void take_turns(Replay& replay, std::vector<Cause>& causes, Account& account);

// The time that the threads of a rank wait for each other.
void take_idle_threads(Replay& replay, std::vector<Cause>& causes);

// Load that moves from rank to rank, where fixed sets would cut it into scraps, or have
// failed to explain it.
std::vector<Cause> take_fields(Replay& replay, const Regrids& regrids, bool after_sets);

// Sets of ranks that stand out from their peers in some regions at some times, the largest first.
void take_slow_ranks(Replay& replay, std::vector<Cause>& causes);

// Spells of one rank in a region where it and its peers otherwise take little.
void take_plain_spells(Replay& replay, std::vector<Cause>& causes);

// In ticks, the delays of one rank that pass from neighbour to neighbour. Returns whether there
// were any, in which case the other ticks need no averaging.
bool take_passed_delays(Replay& replay, std::vector<Cause>& causes);

// Two groups that work one after another.
bool find_turns_of_groups(const Replay& replay, std::vector<Cause>& causes);

// A group that the others wait for.
void take_slow_group(Replay& replay, std::vector<Cause>& causes);

// Joins those that a reader would take for one, such as two fits of the same ranks.
void join_causes(const Replay& replay, std::vector<Cause>& causes);

// Several wide sets that last in one region are the grades of one load, and several spells of
// neighbouring ranks are load that spreads or moves. Sets that lead while a delay passes are its
// echoes.
void put_back_slices(Replay& replay, std::vector<Cause>& causes);

// Gives a field the causes that come and go in its region, and stand no higher. They are its
// scraps.
void join_scraps(Cause& field, std::vector<Cause>& causes);

// Whatever stands briefly above its own rank's load, on whichever ranks.
void take_stalls(Replay& replay, std::vector<Cause>& causes);

// A spell or a drift, or else `recurring` steps, in which all ranks were slower.
void take_slowdowns(Replay& replay, bool recurring, std::vector<Cause>& causes);

// Scales each step of a slowdown's regions down to their usual mean. That prices it anew.
void scale_down(Replay& replay, Cause& cause);

// Those that would save too little are put back and dropped, and the rest stay taken away.
void drop_slight_causes(Replay& replay, std::vector<Cause>& causes);

// Takes it away anew, as its words say. After that only the replay's sums mean anything.
void take_as_told(Replay& replay, Cause& cause);

// Gives each its saving, and puts them in the order in which to fix them. All must have been put
// back. Returns the imbalance that is in none of them.
Leftover price(const Replay& all, std::vector<Cause>& causes);

// In ticks, ranks that run ahead or stall for long look like load that moves without a direction.
bool may_be_rhythm(const Replay& replay, const Finding& finding);

// Adds what can be said of the imbalance that is left, if that is large.
void add_remainder(Replay& replay, std::vector<Cause>& causes);

// Names the region of the last part of that, once the `others` are final.
void place_remainder(const Replay& replay, std::span<const Cause> others, Finding& finding);

// Leaves the causes that a reader gets: their ranks named, their figures measured, and their kinds
// no more than those bear out. All must have been put back. The next three are its parts.
void confirm(const Replay& replay, std::vector<Cause>& causes);
// Leaves a set the ranks with more than an even share of the extra work, since the others would get
// more if it were dealt out. Fails if, in ticks, they are merely out of step.
bool keep_heavy_ranks(const Replay& replay, Cause& cause);
// Ranks that are `named` are slow for some reason. Fails if the values do not show the cause.
bool measure_claim(const Replay& replay, const std::vector<bool>& named, Cause& cause);
// Keeps the moments at which the ranks of a path are about as heavy as any, with their figures.
void measure_path(const Replay& replay, const Peers& peers, Finding& finding);

// What the ranks' sums over the run show of a region's load.
struct Habit {
  bool lasts = false;  // Those that are heavy in the first half are so in the second too.
  bool moves = false;  // No one rank is nearly as far ahead as the slowest of each step are.
};
// In some planes, or by default in all.
Habit habit_of(const Replay& replay, const Peers& peers, Where where,
               std::span<const uint32_t> planes = {});

// A region with the work inside it, or all work.
std::vector<size_t> columns_in(const query::Trace& trace, Where where);
// The steps whose values went into a plane: those of its window, and of the ticks around it.
StepRange steps_behind(const Replay& replay, size_t plane);

// The column that has most of these times, if one has.
std::optional<size_t> main_column(std::span<const double> ns_by_column);
// Names that one, or the innermost region that holds most, and says where the largest part lies.
void name_region(const query::Trace& trace, std::span<const double> ns_by_column, Finding& finding);

// One whose removal has these ranks and columns at that time, which is by default the whole run.
// Nothing is taken away yet.
Cause new_cause(const Replay& replay, Finding finding, const Peers* peers, Removal removal = {},
                const std::optional<When>& when = {});

// Puts back and drops those that fit. Returns how many.
size_t put_back_if(Replay& replay, std::vector<Cause>& causes, auto fits) {
  return std::erase_if(causes,
                       [&](const Cause& of) { return fits(of) && (replay.put_back(of), true); });
}

}  // namespace laggard::analysis
