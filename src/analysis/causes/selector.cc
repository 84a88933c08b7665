#include "analysis/causes/selector.h"

#include <algorithm>

#include "analysis/sample/ticks.h"

namespace laggard::analysis {
namespace {

// Returns whether there were any.
bool admit(Replay& replay, Causes candidates, Causes& causes) {
  for (Cause& cause : candidates) replay.take(causes.emplace_back(std::move(cause)));
  return !candidates.empty();
}

// Cores that come and go make the imbalance climb and fall as regrids do.
Regrids regrids_beside(const Replay& replay, std::span<const Cause> causes) {
  const Regrids regrids = find_regrids(replay.trace, replay.series);
  const auto is_much_interference = [&](const Finding& of) {
    return of.is_interference() &&
           of.excess_ns * of.touched_steps > kLargeLoss * replay.series.wall_ns;
  };
  return !regrids.column && std::ranges::any_of(causes, is_much_interference, &Cause::finding)
             ? Regrids()
             : regrids;
}

bool may_be_grade(const Replay& replay, const Cause& differences, const Cause& set) {
  const Finding& of = set.finding;
  const Finding& all = differences.finding;
  return all.shape != Shape::kSpell && of.kind == Kind::kOverloaded && of.period == 0 &&
         of.shape != Shape::kDrift && set.peers == differences.peers && set.sharers > 0 &&
         of.touched_steps >= kNearlyAlways * replay.counted_steps() && of.ranks != all.ranks &&
         of.ranks.size() < replay.sample.ranks() &&
         (!of.column || !all.column || of.column == all.column);
}

// Differences by degrees take the place of the sets that are only their top.
void admit_differences(Replay& replay, Causes& causes) {
  Causes found = find_differences(replay);
  if (found.empty()) return;
  const auto gives_way = [&](const Cause& set) {
    if (!may_be_grade(replay, found[0], set)) return false;
    replay.put_back(set);
    if (is_grade(replay, found[0], set)) return true;
    replay.take_again(set);
    return false;
  };
  while (std::erase_if(causes, gives_way) > 0) {
    if (Causes again = find_differences(replay); !again.empty()) found = std::move(again);
  }
  // What is left of an overloaded rank is the same overload.
  Finding& finding = found[0].finding;
  std::erase_if(finding.ranks, [&, heaviest = finding.ranks](uint32_t rank) {
    return finding.shape != Shape::kSpell && std::ranges::any_of(causes, [&](const Cause& cause) {
             const Finding& of = cause.finding;
             return of.names(rank) &&
                    (of.ranks == heaviest || (2 * of.touched_steps >= replay.counted_steps() &&
                                              of.ranks.size() < cause.sharers));
           });
  });
  if (!finding.ranks.empty()) admit(replay, std::move(found), causes);
}

}  // namespace

// The surest evidence goes first. After that, each detector comes before those that would mistake
// its causes for their own.
Selection select_causes(Replay& replay) {
  Selection selection;
  Causes& causes = selection.causes;
  const auto admit_all = [&](Causes found) { return admit(replay, std::move(found), causes); };
  admit_all(find_interference(replay));
  admit_all(find_turns(replay));
  selection.booked = causes;
  for (const bool in_waits : {false, true}) admit_all(find_long_steps(replay, causes, in_waits));
  selection.regrids = regrids_beside(replay, causes);
  admit_all(find_idle_threads(replay));
  admit_all(find_slow_transfers(replay));
  admit_all(find_uneven_batches(replay));
  admit_all(find_stalls_that_pass_on(replay));
  Causes fields;
  admit(replay, find_fields(replay, selection.regrids, false), fields);

  // Where one rank's delays explain the uneven ticks, the others need no averaging.
  if (!admit_all(find_source_of_delays(replay)) && replay.sample.whole()) {
    const size_t reach = reach_of_steps(replay.series, replay.weights());
    if (reach > 0) {
      admit_all(find_stalls_across_ticks(replay, reach, !fields.empty()));
      replay.blur_ticks(reach);
    }
  }
  admit_all(find_plain_spells(replay, causes));
  admit_all(find_slow_ranks(replay));
  if (!admit_all(find_turns_of_groups(replay))) admit_all(find_slow_group(replay));
  join_causes(replay, causes);
  put_back_slices(replay, causes);
  admit_all(find_slowdowns(replay, causes, false));
  if (fields.empty() && !replay.series.in_ticks())
    admit(replay, find_fields(replay, selection.regrids, true), fields);
  // In ticks that short, a stall is the program's own rhythm.
  if (replay.blurred_reach() == 0) take_stalls(replay, causes);
  for (Cause& field : fields) {
    join_scraps(replay, field, causes);
    causes.push_back(std::move(field));
  }
  admit_all(find_slowdowns(replay, causes, true));
  drop_slight_causes(replay, causes);
  admit_differences(replay, causes);
  admit_all(find_remainder(replay, causes));
  for (const Cause& cause : causes) replay.put_back(cause);
  join_lags_of_every_step(replay, causes);
  screen(replay, causes);
  return selection;
}

}  // namespace laggard::analysis
