// The detectors of causes, and what they share. A detector changes nothing. It reads what earlier
// causes have left, and returns candidates for the selector. They use all workers.
#pragma once

#include <memory>
#include <vector>

#include "analysis/causes/account.h"
#include "analysis/causes/leftover.h"
#include "analysis/causes/regrids.h"
#include "analysis/sample/replay.h"

namespace laggard::analysis {

using Kind = Finding::Kind;
using Shape = When::Shape;

// Nothing is said of "every" step unless this share shows it.
inline constexpr double kNearlyAll = 0.8;

using Causes = std::vector<Cause>;

// For a detector that finds one candidate beneath another. The replay is copied only if it must be.
class Candidates {
 public:
  explicit Candidates(const Replay& replay) : given_(replay) {}

  Causes all;
  // The replay without those.
  const Replay& rest() {
    if (!all.empty() && !rest_) rest_ = std::make_unique<Replay>(given_);
    for (; taken_ < all.size(); ++taken_) rest_->take(all[taken_]);
    return rest_ ? *rest_ : given_;
  }

 private:
  const Replay& given_;
  std::unique_ptr<Replay> rest_;
  size_t taken_ = 0;
};

// Ranks that could not run, as the scheduler counted.
Causes find_interference(const Replay& replay);
// One or two steps that were long for all ranks, and in none of the `known` causes.
Causes find_long_steps(const Replay& replay, std::span<const Cause> known, bool in_waits);
// Regions that the ranks run one after another.
Causes find_turns(const Replay& replay);
// The time that the threads of a rank wait for each other.
Causes find_idle_threads(const Replay& replay);
// Load that moves from rank to rank, where fixed sets would cut it into scraps, or have
// failed to explain it.
Causes find_fields(const Replay& replay, const Regrids& regrids, bool after_sets);
// Batches whose cost varies, as with sequences of uneven length.
Causes find_uneven_batches(const Replay& replay);
// Ranks whose transfers in a wait are slow at the same times.
Causes find_slow_transfers(const Replay& replay);
// Sets of ranks that stand out from their peers in some regions at some times, the largest first.
Causes find_slow_ranks(const Replay& replay);
// Spells of one rank in a region where it and its peers otherwise take little.
Causes find_plain_spells(const Replay& replay, std::span<const Cause> known);
// In ticks, the delays of one rank that pass from neighbour to neighbour.
Causes find_source_of_delays(const Replay& replay);
// In ticks, such delays that are each another rank's.
Causes find_stalls_that_pass_on(const Replay& replay);
// In ticks far shorter than a step, an overloaded rank is ahead only at each step's end. If that is
// about as often as ranks wait, this makes one overload of its stalls. All must have been put back.
void join_lags_of_every_step(const Replay& replay, std::vector<Cause>& causes);
// Stalls on any ranks, in ticks so short that a step takes up to `reach` on either side of one.
Causes find_stalls_across_ticks(const Replay& replay, size_t reach, bool load_moves);
// Two groups that work one after another.
Causes find_turns_of_groups(const Replay& replay);
// A group that the others wait for.
Causes find_slow_group(const Replay& replay);
// Whatever stands briefly above its own rank's load, on whichever ranks.
void take_stalls(Replay& replay, std::vector<Cause>& causes);
// A spell or a drift, or else `recurring` steps, in which all ranks were slower.
Causes find_slowdowns(const Replay& replay, std::span<const Cause> known, bool recurring);
// Gives a slowdown the removal that scales each step of its regions down to their usual mean.
void scale_down(const Replay& replay, Cause& cause);
// Ranks that differ by degrees, for the whole run or for a spell. One candidate at most.
Causes find_differences(const Replay& replay);
// Whether a set is only the top of such `differences`. The set must be in the replay.
bool is_grade(const Replay& replay, const Cause& differences, const Cause& set);
// The imbalance that is left beside the `known` causes, if that is large.
Causes find_remainder(const Replay& replay, std::span<const Cause> known);
// Takes its region away unless that is still the most uneven in the replay.
void check_remainder(const Replay& replay, Finding& remainder);

// No sharp line parts a cause from the noise and from the other causes around it, so a finding's
// words can be read in several ways.
enum class Reach : uint8_t {
  kAsSeen,     // Each has just what its search saw.
  kWithNoise,  // Stalls and load also have what stands clear of the noise around them.
  kToNamed,    // Named ranks have all of their excess, and load only what lingers.
};
// Takes the causes away one after another, as their words say.
// Returns them with those removals. After that only the replay's sums mean anything.
Causes take_as_told(Replay& replay, std::span<const Cause> causes, Reach reach);
// Whether load moves through the region in which a set is slow, so that both may claim the same
// time.
bool share_a_region(const Finding& load, const Finding& set);

// Gives each its saving, and puts them in the order in which to fix them. All must have been put
// back. Returns the imbalance that is in none of them.
Leftover price(const Replay& all, std::vector<Cause>& causes);

// Two large sets that are each heavy in a region of their own have different jobs, as the stages of
// a pipeline do. Whether one can take on the other's work is not known.
bool has_a_counterpart(const Cause& cause, std::span<const Cause> all);

// In ticks, ranks that run ahead or stall for long look like load that moves without a direction.
bool may_be_rhythm(const Replay& replay, const Finding& finding);

// Leaves the causes that are worth pricing, with their ranks, their peers and the kinds that the
// sample suggests. All must have been put back. The next three are its parts.
void screen(const Replay& replay, std::vector<Cause>& causes);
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
