// Finds times at which all ranks were slower. No rank stands out then, so the yardstick is the rest
// of the run.
#include <algorithm>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/fit/course.h"
#include "analysis/patterns/statistics.h"
#include "analysis/series/climbs.h"

namespace laggard::analysis {
namespace {

// Only steps that are as a rule within this share of each other have a usual length.
constexpr double kRegular = 0.25;
// More long steps than this are part of what the program does, as output is.
constexpr size_t kMostLongSteps = 2;

double step_ns(const Replay& replay, size_t plane) {
  return replay.moment(plane).recorded_ns / replay.moment(plane).steps.count;
}

// What all but a `share` of the ranks work at least, or what all wait with no slower rank to
// account for it.
std::vector<double> common_ns(const Replay& replay, bool in_waits,
                              double share = kYardstickQuantile) {
  return replay.by_plane([&](size_t plane) -> double {
    if (!in_waits) return quantile(replay.read(plane, std::nullopt, replay.groups[0].few), share);
    // A group that is seen alone may be waiting for another, and loose ranks for an earlier delay.
    if (replay.rank_count() < replay.sample.ranks() || replay.horizon() >= 2) return 0.0;
    return std::clamp(replay.unpaced_ns(plane), 0.0,
                      least_slack_ns(replay.recorded, plane, replay.groups, replay.phases)) /
           unit_of(replay.series, replay.moment(plane));
  });
}

// The planes in which that alone would make a usual step twice as long.
std::vector<uint32_t> long_planes(const Replay& replay, std::span<const double> common) {
  const double usual_ns = median(replay.by_plane([&](size_t of) { return step_ns(replay, of); }));
  if (common.size() <= 2 * kStallSteps + 1 || jitter(common) >= kRegular * usual_ns) return {};
  const std::vector<double> around = despiked(common, kStallSteps);
  return filtered(replay.all_planes(), [&](uint32_t of) {
    return common[of] - around[of] >= usual_ns && replay.weights()[of] > 0;
  });
}

// Whether a few ranks lie far beyond the rest, and are not merely the top of their spread.
bool has_stragglers(const Replay& replay, const Peers& peers, size_t plane) {
  const std::vector<float> ns = replay.read(plane, std::nullopt, peers.few);
  const double low_ns = quantile(ns, kYardstickQuantile);
  const double high_ns = quantile(ns, kNearlyAlways);
  return largest(replay.read(plane, std::nullopt, peers.ranks)) - high_ns >
         std::max({low_ns / 2, 4 * (high_ns - low_ns), kLeastExcess * replay.series.recorded_ns});
}

// The planes that some are compared with. For a drift, those are its own first ones.
std::vector<uint32_t> usual_planes(const Replay& replay, Shape shape,
                                   std::span<const uint32_t> planes) {
  if (shape != Shape::kDrift) return all_but(planes, replay.planes());
  return {planes.begin(), planes.begin() + planes.size() / kPartsOfDrift + 1};
}

// Empty unless nearly all ranks rose then by a good part of their mean rise. Its saving is what
// they all had over their usual time.
std::optional<Cause> slowdown(const Replay& replay, const When& when, bool in_waits,
                              std::span<const double> common) {
  const std::vector<uint32_t> usual = usual_planes(replay, when.shape, when.members);
  if (usual.empty() || when.members.empty()) return std::nullopt;
  // A widened window hides one rank's delay, and leaves the waiting for it as long steps of all.
  const bool lasts = (when.shape == Shape::kSpell || when.shape == Shape::kDrift) &&
                     sum(pick(replay.weights(), when.members)) >= kFewestPlanes;
  if (in_waits && replay.is_summed() && !lasts) return std::nullopt;
  const auto ranks = thinned<uint32_t>(flattened(mapped(replay.groups, &Peers::ranks)), kFewRanks);
  const auto least_rise_ns = [&](Where where) {
    const auto level = [&](std::span<const uint32_t> planes) {
      auto lines = mapped(thinned(planes, kFewestPlanes), [&](size_t of) {
        return in_waits ? gather(replay.seen().line(of, *where), ranks)
                        : replay.read(of, where, ranks);
      });
      return medians_across(lines);
    };
    std::vector<float> rises = level(std::span(when.members).subspan(when.members.size() / 2));
    std::ranges::transform(rises, level(usual), rises.begin(), std::minus{});
    const double least_ns = quantile(rises, kRestQuantile);
    return least_ns > kYardstickQuantile * mean(rises) ? least_ns : 0;
  };
  std::vector<double> rises(replay.sample.columns());
  for (const size_t column : in_waits ? replay.phases.slack : replay.phases.pace_columns())
    rises[column] = least_rise_ns(column);
  Cause cause =
      new_cause(replay, {.kind = Kind::kSlowdown, .column = main_column(rises)}, nullptr, {}, when);
  Finding& finding = cause.finding;
  if (finding.column && !in_waits) {
    finding.other_columns = filtered(indexes(rises.size()), [&, main = *finding.column](size_t of) {
      return of != main && rises[of] > kLargeLoss * rises[main];
    });
  }
  finding.work_ns = step_ns(replay, usual[usual.size() / 2]) /
                    unit_of(replay.series, replay.moment(usual[usual.size() / 2]));
  const double usual_ns = median(pick(common, usual));
  double usual_time_ns = 0;
  double longer_ns = 0;  // Work that all have may be uneven too, and then costs more.
  for (const size_t plane : when.members) {
    finding.lost_ns += replay.weights()[plane] * (common[plane] - usual_ns) *
                       unit_of(replay.series, replay.moment(plane));
    usual_time_ns += replay.weights()[plane] * step_ns(replay, plane);
    longer_ns += replay.weights()[plane] *
                 (replay.paced_ns(plane) - replay.paced_ns(usual[usual.size() / 2]));
  }
  // A tick cannot grow. What is lost is the share of the usual work that was not done.
  if (replay.series.in_ticks())
    finding.lost_ns = std::min(
        finding.lost_ns / std::max(1 - usual_ns / finding.work_ns, kLargeLoss), usual_time_ns);
  const double rise_ns = finding.column ? rises[*finding.column] : in_waits ? 0 : least_rise_ns({});
  if (2 * rise_ns * finding.touched_steps < finding.lost_ns ||
      std::clamp(in_waits ? 0 : longer_ns, finding.lost_ns, std::abs(finding.lost_ns) / kBorneOut) <
          kLeastSaving * replay.series.recorded_ns)
    return std::nullopt;
  return cause;
}

// Its saving is what all waited alike. If some transfers slowed more, all that the work does not
// explain of those steps may go with it.
void allow_for_uneven_waits(const Replay& replay, const When& when, Finding& finding) {
  const std::vector<double> unpaced = replay.by_plane([&](size_t plane) {
    return replay.unpaced_ns(plane) / unit_of(replay.series, replay.moment(plane));
  });
  const double usual_ns = median(pick(unpaced, usual_planes(replay, when.shape, when.members)));
  const double ns = sum_of(when.members, [&](size_t plane) {
    return replay.weights()[plane] * (unpaced[plane] - usual_ns) *
           unit_of(replay.series, replay.moment(plane));
  });
  finding.more_ns = std::max(ns - finding.lost_ns, 0.0);
}

// Spells or a drift, apart from the planes in which ranks could not run and those of known ones.
std::optional<When> slow_time(const Replay& replay, std::vector<double> common,
                              std::initializer_list<std::span<const Cause>> known) {
  const double noise = jitter(common) / replay.series.step_ns();
  const double lowest_ns = quantile(common, kRestQuantile);
  for (double& ns : common) ns = (ns - lowest_ns) / replay.series.step_ns();
  for (const std::span<const Cause> some : known) {
    for (const Cause& cause : some) {
      if (!cause.finding.is_interference() && cause.kind() != Kind::kSlowdown) continue;
      for (const size_t plane : cause.removals[0].planes) common[plane] = 0;
    }
  }
  const When when = fit_course(replay, despiked(common, kStallSteps),
                               white_noise(common.size(), std::max(noise, kLeastSaving / 2)), false)
                        .when;
  if (when.shape == Shape::kAlways ||
      when.level < std::max(2 * kLeastExcess, kDeviationsApart * noise))
    return std::nullopt;
  // A run that has become quicker lost nothing. A few quick steps are no yardstick: they are a
  // set-up, or the start of a climb.
  const double share = 1.0 * when.members.size() / common.size();
  if (when.shape == Shape::kSpell && when.members[0] == 0 && share > kRegular) return std::nullopt;
  return when.shape != Shape::kDrift && share > 1 - kRestQuantile ? rising_course(replay).when
                                                                  : when;
}

// No one spell or drift fits work that climbs and falls back. Its yardstick is the foot of the
// climbs.
std::optional<Cause> slowdown_that_falls_back(const Replay& replay) {
  const Climbs climbs = find_climbs(replay.series);
  if (climbs.falls.empty()) return std::nullopt;
  const auto is_raised = [&](uint32_t of) { return climbs.is_raised[replay.sample.moment_of(of)]; };
  std::vector<uint32_t> planes = filtered(replay.all_planes(), is_raised);
  const bool is_one = !planes.empty() && planes.back() - planes.front() + 1 == planes.size();
  std::optional<Cause> cause =
      slowdown(replay, {is_one ? Shape::kSpell : Shape::kScattered, std::move(planes)}, false,
               common_ns(replay, false));
  if (!cause) return std::nullopt;
  scale_down(replay, *cause);
  const auto step_of = [&](size_t moment) { return replay.series.moments[moment].steps.first; };
  Finding& finding = cause->finding;
  finding.falls = mapped(climbs.falls, step_of);
  finding.climbing_steps =
      finding.steps.first - std::min(step_of(climbs.start), finding.steps.first);
  return cause;
}

}  // namespace

void scale_down(const Replay& replay, Cause& cause) {
  Removal& removal = cause.removals[0];
  removal.ranks = all_but({}, replay.sample.ranks());
  if (cause.finding.column) removal.columns = {*cause.finding.column};
  const std::vector<uint32_t> usual =
      thinned<uint32_t>(usual_planes(replay, cause.finding.shape, removal.planes), kFewestPlanes);
  const auto usual_ns = mapped(indexes(replay.sample.columns()), [&](size_t column) {
    return median(mapped(usual, [&](size_t of) { return mean(replay.sample.line(of, column)); }));
  });
  replay.measure(removal, [&](size_t, size_t column, std::span<float> values) {
    const auto share = static_cast<float>(std::min(usual_ns[column] / (mean(values) + 1), 1.0));
    for (float& ns : values) ns *= share;
  });
  cause.finding.lost_ns = 0;
  cause.finding.other_columns.clear();  // Their rise is no longer part of the saving.
}

Causes find_long_steps(const Replay& replay, std::span<const Cause> known, bool in_waits) {
  const std::vector<double> common = common_ns(replay, in_waits);
  const std::vector<uint32_t> planes = long_planes(replay, common);
  if (sum(pick(replay.weights(), planes)) > kMostLongSteps) return {};
  Causes causes;
  const std::vector<uint32_t> usual = all_but(planes, replay.planes());
  for (const uint32_t plane : planes) {
    const auto touches = [&](const Cause& of) {
      return of.finding.steps.overlaps(replay.moment(plane).steps);
    };
    std::optional<Cause> cause = slowdown(replay, {Shape::kSpell, {plane}}, in_waits, common);
    if (!cause || std::ranges::any_of(known, touches)) continue;
    // Ranks that took far longer still are sought first, and what all took is found later.
    const auto straggle = [&](const Peers& of) { return has_stragglers(replay, of, plane); };
    if (!in_waits && std::ranges::any_of(replay.groups, straggle)) continue;
    // Where only some ranks wait for long, they had run ahead.
    double& lost_ns = cause->finding.lost_ns;
    lost_ns = std::min(step_ns(replay, plane) - cause->finding.work_ns,
                       in_waits ? lost_ns / kBorneOut : INFINITY);
    cause->stand_ins[plane] = usual[usual.size() / 2];
    causes.push_back(std::move(*cause));
  }
  return causes;
}

Causes find_slowdowns(const Replay& replay, std::span<const Cause> known, bool recurring) {
  const Series& series = replay.series;
  // Steps cannot be compared with ticks, and more work in a tick is no slowdown.
  if (replay.planes() <= 2 * kStallSteps + 1 || series.moments[0].by_clock != series.in_ticks())
    return {};
  Candidates found(replay);
  if (!recurring) {
    if (std::optional<Cause> cause = slowdown_that_falls_back(replay)) found.all.push_back(*cause);
  }
  for (const bool in_waits : {false, true}) {
    // Another spell counts if it is about as high, and no mere flank of the last.
    for (double least = 0; in_waits || !series.in_ticks();) {
      const Replay& rest = found.rest();
      const std::vector<double> common =
          common_ns(rest, in_waits, recurring ? 0.5 : kYardstickQuantile);
      const std::vector<uint32_t> planes = long_planes(rest, common);
      const std::optional<When> when = !recurring ? slow_time(rest, common, {known, found.all})
                                       : planes.empty() ? std::nullopt
                                                        : std::optional(rest.pattern_of(planes));
      std::optional<Cause> cause =
          when && when->level >= least ? slowdown(rest, *when, in_waits, common) : std::nullopt;
      if (cause && !in_waits) scale_down(rest, *cause);
      if (cause && in_waits) allow_for_uneven_waits(rest, *when, cause->finding);
      if (cause) found.all.push_back(std::move(*cause));
      if (!cause || when->shape != Shape::kSpell ||
          known.size() + found.all.size() > 3 * kMostCauses)
        break;
      least = std::max(least, kNearlyAlways * when->level);
    }
  }
  return std::move(found.all);
}

}  // namespace laggard::analysis
