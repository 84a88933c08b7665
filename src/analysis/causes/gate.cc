// Screens the candidates before they are priced, since each price depends on the others. It judges
// only which of them are causes, and of what kind. What is said of them is tested by the last pass.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The heavy ranks of a path lie at least this share over the mean. Noise that lingers gives less.
constexpr double kLeastRise = 0.05;
// In all work, which also has the regions that the load is not in, they lie less far over it.
constexpr double kLeastRiseOfAll = 0.025;
// Among a few ranks noise has a shape by chance, so there they lie further over it.
constexpr double kLeastRiseOfFew = 0.15;

// Whether what its kind says of the load is so.
bool has_its_habit(const Replay& replay, Cause& cause) {
  Finding& finding = cause.finding;
  if (finding.kind == Kind::kLastingDifferences)
    return habit_of(replay, *cause.peers, finding.column, cause.removals[0].planes).lasts;
  if (finding.kind != Kind::kFront && finding.kind != Kind::kMovingLoad) return true;
  return finding.path_moves() &&
         (cause.sure || finding.lost_ns >= kLargeLoss * replay.series.wall_ns ||
          habit_of(replay, *cause.peers, finding.column).moves);
}

// Any start-up, and any other program on the host, makes brief losses. Beside a far larger cause,
// values are decoded coarsely, and in ticks its waves of waiting look like differences in work.
bool is_scrap(const Replay& replay, const Cause& cause, double most_ns) {
  const Finding& finding = cause.finding;
  const bool ticks = replay.series.in_ticks();
  // The tracer works at length once in a block.
  const Range<size_t> blocks = replay.trace.blocks(finding.steps);
  if (finding.touched_steps <= blocks.count &&
      is_the_tracers(replay.trace.block(blocks.first), finding.excess_ns) && finding.excess_ns > 0)
    return true;
  const bool is_wave = finding.kind == Kind::kStalls && finding.ranks.empty() && !cause.plain;
  if (ticks && (is_wave || finding.kind >= Kind::kLingering)) return finding.lost_ns < most_ns;
  if (finding.lost_ns >= kLargeLoss * replay.series.wall_ns) return false;
  // Such losses do not single out all ranks of one host among several.
  const bool has_a_host = replay.trace.hosts().names.size() > 1 && cause.sure &&
                          !on_whole_hosts(replay.trace, finding.ranks).empty();
  if (replay.trace.has_clock() && finding.shape != Shape::kAlways &&
      std::max(finding.lost_ns, finding.excess_ns * finding.touched_steps) < kLeastSpellNs &&
      !has_a_host)
    return true;
  return !cause.plain && !finding.is_interference() &&
         finding.lost_ns < (ticks ? 2 : 0.7) * kLargeLoss * most_ns;
}

// In ticks, each visit of an overloaded rank to its region looks like a stall.
bool repeats_an_overload(const Finding& stalls, std::span<const Finding> all) {
  return stalls.kind == Kind::kStalls && !stalls.ranks.empty() &&
         std::ranges::any_of(all, [&](const Finding& of) {
           const auto shared = filtered(stalls.ranks, [&](uint32_t i) { return of.names(i); });
           return of.kind == Kind::kOverloaded && of.column == stalls.column &&
                  shared.size() >= kNearlyAll * stalls.ranks.size() &&
                  stalls.steps.within(of.steps).count >= kNearlyAll * stalls.steps.count;
         });
}

// And ranks that are slow for different reasons are all ahead in the regions that follow.
bool are_all_named(const Finding& stalls, std::span<const Finding> all) {
  const auto is_named = [&](uint32_t rank) {
    return std::ranges::any_of(all, [&](const Finding& of) {
      return of.claim && of.kind <= Kind::kStalls && of.names(rank);
    });
  };
  return stalls.kind == Kind::kStalls && stalls.ranks.size() > kMostCauses &&
         std::ranges::all_of(stalls.ranks, is_named);
}

// A schedule that does not fit leaves waiting all over a pipeline. A link is slow on whole hosts,
// and not just in the ticks that follow a stall.
bool is_a_misfit(const Replay& replay, const Finding& link) {
  if (link.kind != Kind::kSlowCommunication || !replay.model().pipeline() ||
      replay.trace.hosts().of_rank.empty())
    return false;
  const size_t served = on_whole_hosts(replay.trace, link.ranks).size();
  if (replay.reproduces_waits()) return served == 0 && replay.series.in_ticks();
  return link.shape == Shape::kScattered || 2 * served < link.ranks.size();
}

// Where one rank's work sets the pace of ticks, the others are out of step behind it. They then
// seem to stall in nearly every tick, or together with a rank that is overloaded.
bool are_out_of_step(const Replay& replay, const Finding& stalls, std::span<const Finding> all) {
  if (stalls.kind != Kind::kStalls || replay.has_barriers()) return false;
  return stalls.touched_steps >= kNearlyAll * replay.series.saved_steps ||
         std::ranges::any_of(all, [&](const Finding& of) {
           return of.kind == Kind::kOverloaded && !of.ranks.empty() &&
                  std::ranges::includes(stalls.ranks, of.ranks);
         });
}

// Ranks that wait longer just while others have more work, and by no more than that, are waiting
// for those. Over a whole run that is no coincidence, so there a host of theirs speaks for a link.
bool waits_for_a_load(const Replay& replay, const Finding& link, std::span<const Finding> all) {
  if (link.kind != Kind::kSlowCommunication || link.ranks.size() == 1) return false;
  const bool lasts = link.steps.count >= kNearlyWhole * replay.series.steps.count;
  if (lasts && may_share_a_link(replay.trace, link.ranks)) return false;
  const auto is_others_load = [&](const Finding& of) {
    return (of.kind == Kind::kOverloaded || of.kind == Kind::kSlowHost) &&
           kNearlyAlways * link.excess_ns < of.excess_ns &&
           std::ranges::none_of(of.ranks, [&](uint32_t rank) { return link.names(rank); });
  };
  // Several loads may follow one another.
  const auto spells =
      merged(mapped(filtered(all,
                             [&](const Finding& of) {
                               return is_others_load(of) && of.steps.within(link.steps).count >=
                                                                kNotablyLess * of.steps.count;
                             }),
                    &Finding::steps));
  if (sum_of(spells, [&](StepRange of) { return of.within(link.steps).count; }) >=
      kNearlyWhole * link.steps.count)
    return true;
  return std::ranges::any_of(all, [&](const Finding& of) {
    // Another cause may hide the start of that waiting, but no link mends just as a load goes.
    const bool end_together =
        link.steps.end() == of.steps.end() && of.steps.end() < replay.series.steps.end();
    return is_others_load(of) &&
           link.steps.within(of.steps).count >=
               kNotablyLess * std::max(link.steps.count, end_together ? 0 : of.steps.count);
  });
}

}  // namespace

Habit habit_of(const Replay& replay, const Peers& peers, Where where,
               std::span<const uint32_t> planes) {
  if (planes.empty() && replay.planes() > 0)
    return habit_of(replay, peers, where, replay.all_planes());
  const std::vector<size_t> columns =
      where ? columns_in(replay.trace, where)
            : filtered(replay.phases.pace_columns(),
                       [&](size_t of) { return !is_wait(replay.trace, of); });
  std::array<double, 2> leads_ns{};
  auto halves = query::parallel_map(2, [&](size_t half) {
    std::vector<float> sums(peers.ranks.size());
    const size_t middle = planes.size() / 2;
    for (const size_t plane : half == 0 ? planes.first(middle) : planes.subspan(middle)) {
      const auto line = where || replay.waits_set_pace()
                            ? replay.sample.totals(plane, columns, peers.ranks)
                            : replay.read(plane, where, peers.ranks);
      std::ranges::transform(sums, line, sums.begin(), std::plus{});
      leads_ns[half] += largest(line) - mean(line);
    }
    return sums;
  });
  const bool lasts = correlation(halves[0], halves[1]) > 0.5;
  std::ranges::transform(halves[0], halves[1], halves[0].begin(), std::plus{});
  return {lasts, largest(halves[0]) - mean(halves[0]) < (1 - kYardstickQuantile) * sum(leads_ns)};
}

void measure_path(const Replay& replay, const Peers& peers, Finding& finding) {
  const std::vector<size_t> columns = columns_in(replay.trace, finding.column);
  // Ticks may have been averaged more widely than a stop says.
  const Sample& values = replay.series.in_ticks() ? replay.seen() : replay.sample;
  const double least_rise = peers.ranks.size() <= kFewestPlanes ? kLeastRiseOfFew
                            : finding.column                    ? kLeastRise
                                                                : kLeastRiseOfAll;
  const size_t doubtful = std::erase_if(finding.path, [&](Claim& stop) {
    const size_t plane = replay.sample.plane_for(replay.series.moment_from(stop.steps[0].first));
    std::vector<float> all = values.totals(plane, columns, peers.ranks);
    std::ranges::nth_element(all, all.end() - stop.ranks.size());
    stop.steps = {steps_behind(replay, plane)};
    stop.ns = mean(values.totals(plane, columns, stop.ranks));
    stop.peers_ns = mean(all);
    const double most_ns = mean(std::span(all).last(stop.ranks.size())) - stop.peers_ns;
    // A widened window may hide far heavier ranks, which its exact figures show.
    const double exact_ns =
        replay.is_summed() ? replay.load(plane, finding.column).max_ns - stop.peers_ns : 0;
    return stop.excess_ns() <=
           std::max({kNearlyAlways * most_ns, least_rise * stop.peers_ns, kBorneOut * exact_ns,
                     double{largest(
                         mapped(columns, [&](size_t of) { return values.error_ns(plane, of); }))}});
  });
  // Where other load or noise is as high, it decides for how long a rank is heavy.
  const auto is_faint = [](const Claim& of) {
    return of.excess_ns() < kNearlyAlways * of.peers_ns;
  };
  if (doubtful > 1 || std::ranges::count_if(finding.path, is_faint) > 1) finding.stay_steps = 0;
}

void screen(const Replay& replay, std::vector<Cause>& causes) {
  std::erase_if(causes, [&](Cause& of) {
    return of.kind() == Kind::kOverloaded && !keep_heavy_ranks(replay, of);
  });
  double most_ns = 0;
  std::vector<bool> named(replay.sample.ranks());
  for (const Cause& of : causes) {
    if (of.kind() != Kind::kSlowdown && of.kind() != Kind::kTurns)
      most_ns = std::max(most_ns, of.finding.lost_ns);
    for (const uint32_t rank : of.finding.ranks)
      named[rank] = named[rank] || of.kind() == Kind::kOverloaded;
  }
  const bool alone = causes.size() == 1;
  std::erase_if(causes, [&](Cause& cause) {
    Finding& finding = cause.finding;
    // A path in ticks was measured on spans of its own.
    if (!finding.path.empty() && !replay.series.in_ticks())
      measure_path(replay, *cause.peers, finding);
    if (finding.lost_ns < most_ns || replay.is_summed()) finding.stay_steps = 0;
    // Summing steps into windows lowers what comes and goes.
    finding.at_least = finding.shape != Shape::kAlways && finding.shape != Shape::kDrift &&
                       has_widened_windows(replay.trace, finding.steps) &&
                       (finding.shape != Shape::kSpell || finding.steps.count < kFewestPlanes);
    if (!measure_claim(replay, named, cause) || is_scrap(replay, cause, most_ns)) return true;
    if (has_its_habit(replay, cause)) return false;
    // That the work is uneven is still so.
    finding = {
        .kind = Kind::kLingering, .steps = finding.steps, .touched_steps = finding.touched_steps};
    return !alone;
  });
  std::erase_if(causes, [&, all = mapped(causes, &Cause::finding)](const Cause& of) {
    return waits_for_a_load(replay, of.finding, all) || is_a_misfit(replay, of.finding) ||
           (replay.series.in_ticks() && !of.finding.claim &&
            (repeats_an_overload(of.finding, all) || are_all_named(of.finding, all) ||
             are_out_of_step(replay, of.finding, all)));
  });
}

}  // namespace laggard::analysis
