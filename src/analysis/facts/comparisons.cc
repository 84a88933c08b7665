// The facts of findings that compare some ranks with others, or all with their usual time.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/facts/facts.h"

namespace laggard::analysis {
namespace {

// Ranks differ lastingly if their totals in the two halves of the steps are correlated so much.
constexpr double kLasts = 0.4;
// A rank is named by itself if it has so many times the excess of the rest of its finding's.
constexpr double kFarWorse = 2;

// Ticks cut a period unevenly, so there only the search knows which of them it touches.
bool names_its_own_steps(const Run& run, const Finding& finding) {
  return finding.shape == Shape::kScattered ||
         (finding.shape == Shape::kPeriodic && run.series.in_ticks());
}

// The readings whose steps the finding's words name, apart from those of a stop.
Readings named_readings(const Run& run, const Finding& finding, const Readings& all) {
  const Claim& claim = finding.claim.value();
  const std::vector<uint32_t> own = moments_in(run.series, claim.steps);
  return filtered(all, [&](const Reading& of) {
    const Moment& moment = run.series.moments[of.place];
    if (run.has_a_stop(of)) return false;
    if (names_its_own_steps(run, finding)) return std::ranges::binary_search(own, of.place);
    if (!moment.steps.overlaps(finding.steps)) return false;
    if (finding.shape == Shape::kPeriodic && moment.steps.count == 1)
      return finding.has_on_beat(moment.steps.first);
    return moment.by_clock || of.ns + of.peers_ns > 0;
  });
}

void scatter(const Run& run, Finding& finding) {
  std::tie(finding.shape, finding.period) = std::pair(Shape::kScattered, 0);
  if (finding.kind == Kind::kPeriodicWork)
    finding.kind = finding.touched_steps <= kYardstickQuantile * run.series.saved_steps
                       ? Kind::kStalls
                       : Kind::kOverloaded;
}

// Whether some of the ranks have next to none of the excess in the first quarter.
bool is_staggered(const Run& run, const Claim& claim, const Evidence& evidence) {
  if (has_widened_windows(run.trace, run.series.steps) ||
      evidence.readings.size() < kFewestPlanes ||
      (claim.column && is_wait(run.trace, *claim.column)))
    return false;
  const std::vector<float> own = gather(evidence.quarters_ns[0], claim.ranks);
  const double peers_ns = mean(gather(evidence.quarters_ns[0], claim.peers));
  const double excess_ns = mean(own) - peers_ns;
  return excess_ns > kLargeLoss * peers_ns &&
         std::ranges::min(own) - peers_ns < 2 * kLargeLoss * excess_ns;
}

bool lasts(const Claim& claim, const Evidence& evidence) {
  std::vector<uint32_t> all = claim.ranks;
  append(all, claim.peers);
  return correlation(gather(evidence.totals_ns(0, 2), all), gather(evidence.totals_ns(2, 2), all)) >
         kLasts;
}

// The totals by rank are of all that was read, and count a rank that has ended as idle.
std::optional<WorstRank> find_worst(const Run& run, const Finding& finding,
                                    const Evidence& evidence, const Readings& named) {
  const Claim& claim = finding.claim.value();
  const auto is_early = [&](const Departure& of) { return of.step < finding.steps.end(); };
  if (claim.ranks.size() < 2 || finding.kind == Kind::kSlowGroup ||
      finding.shape == Shape::kScattered || named.size() < evidence.readings.size() ||
      std::ranges::any_of(run.trace.departures(), is_early))
    return std::nullopt;
  const std::vector<float> totals = evidence.totals_ns();
  const std::vector<float> own = gather(totals, claim.ranks);
  const double peers_ns = mean(gather(totals, claim.peers));
  const auto worst = std::ranges::max_element(own);
  const double rest_ns = (mean(own) * own.size() - *worst) / (own.size() - 1) - peers_ns;
  // A smaller excess is lost in the error of decoding.
  if (rest_ns < std::max(kLeastExcess * peers_ns, kLeastSaving * *worst) ||
      *worst - peers_ns < kFarWorse * rest_ns)
    return std::nullopt;
  return WorstRank{claim.ranks[worst - own.begin()], (*worst - peers_ns) / rest_ns};
}

// Windows differ in width, and a quarter is one of the steps.
Readings step_by_step(const Readings& readings) {
  Readings steps;
  for (Reading of : readings) {
    const auto count = static_cast<size_t>(std::exchange(of.steps, 1));
    steps.insert(steps.end(), count, of);
  }
  return steps;
}

// Says of the readings' course no more than they show.
void check_course(const Run& run, const Evidence& evidence, const Readings& named,
                  Finding& finding) {
  if (finding.shape == Shape::kDrift && !climbs(named)) {
    finding.shape = Shape::kSpell;
    if (finding.kind == Kind::kDrift) finding.kind = Kind::kOverloaded;
  }
  finding.steady = finding.shape == Shape::kDrift || is_steady(step_by_step(named));
  // Fewer windows cannot show that each quarter has it.
  if (finding.shape == Shape::kAlways && !run.series.in_ticks() &&
      has_widened_windows(run.trace, finding.steps) && run.trace.windows(finding.steps).size() < 4)
    std::tie(finding.shape, finding.steady) = std::pair(Shape::kSpell, false);
  if (!run.series.in_ticks())
    finding.has_holes = finding.shape == Shape::kAlways && has_holes(named);
  const Readings before = filtered(evidence.readings, [&](const Reading& of) {
    return run.series.moments[of.place].steps.end() <= finding.steps.first;
  });
  if (!climbs(before)) finding.climbing_steps = 0;
  finding.staggered = (finding.shape == Shape::kSpell || finding.shape == Shape::kDrift) &&
                      before.empty() && is_staggered(run, finding.claim.value(), evidence);
}

// A saving that rests on a few steps is as much too high as their excess was.
void lower_savings(double share, Finding& finding) {
  const auto lowered = [&](const Saving& of) {
    return Saving{share * of.ns, share * of.least_ns, of.most_ns};
  };
  finding.set_saving(lowered(finding.saving()));
  for (std::optional<Saving>* of : {&finding.dealt_out, &finding.alone}) {
    if (*of) *of = lowered(**of);
  }
}

void take_figures(const Run& run, std::span<const Reading> readings, Finding& finding) {
  Claim& claim = finding.claim.value();
  claim.steps = run.steps_of(readings);
  claim.ns = mean_of(readings, &Reading::ns);
  claim.peers_ns = mean_of(readings, &Reading::peers_ns);
  claim.step_ns = mean_of(
      readings, [&](const Reading& of) { return run.series.moments[of.place].wall_ns / of.steps; });
  finding.excess_ns = claim.excess_ns();
}

// Gives a slowdown the figures of the other ranks, if those tell another story than the mean of
// all.
void leave_out_named(const Run& run, const Evidence& then, const Evidence& usual,
                     Finding& finding) {
  Claim& claim = finding.claim.value();
  if (then.readings.empty() || usual.readings.empty()) return;
  const double ns = mean_of(then.readings, &Reading::peers_ns);
  const double usual_ns = run.series.is_unlisted()
                              ? mean_of(usual.readings, &Reading::peers_ns)
                              : median(mapped(usual.readings, &Reading::peers_ns));
  if (ns - usual_ns > kNotablyLess * claim.excess_ns()) return;
  std::tie(claim.peers, claim.ns, claim.peers_ns) = std::tuple(run.unnamed, ns, usual_ns);
  finding.excess_ns = claim.excess_ns();
  if (!then.is_whole) finding.measured_steps = std::llround(sum_of(then.readings, &Reading::steps));
}

}  // namespace

Question question_of_comparison(const Run& run, const Finding& finding) {
  const Claim& claim = finding.claim.value();
  std::vector<StepRange> steps = claim.steps;
  const bool reads_all = finding.shape != Shape::kScattered || finding.kind == Kind::kSlowGroup;
  if (reads_all)
    steps.push_back({finding.steps.first - finding.climbing_steps,
                     finding.climbing_steps + finding.steps.count});
  if (!names_its_own_steps(run, finding)) steps = {steps.back()};
  Question question = {columns_in(run.trace, claim.column), claim.ranks, claim.peers,
                       moments_in(run.series, merged(std::move(steps))),
                       rival_columns(run.trace, finding)};
  if (finding.shape == Shape::kPeriodic)
    question.telling_moments = filtered(question.moments, [&](uint32_t of) {
      return finding.has_on_beat(run.series.moments[of].steps.first);
    });
  return question;
}

bool check_comparison(const Run& run, const Evidence& evidence, Finding& finding) {
  if (finding.shape == Shape::kPeriodic && !keeps_its_period(run, finding, evidence.readings))
    scatter(run, finding);
  Readings named = named_readings(run, finding, evidence.readings);
  if (named.empty()) return false;
  const bool was_drift = finding.shape == Shape::kDrift;
  const double sought_ns = finding.excess_ns * (was_drift ? 1 : finding.touched_steps);
  check_course(run, evidence, named, finding);
  const std::vector<double> leads_ns = leads_in(evidence, named);
  const double steps = sum_of(named, &Reading::steps);
  if (!evidence.is_whole) finding.measured_steps = std::llround(steps);
  if (finding.shape == Shape::kScattered && evidence.is_whole) {
    finding.touched_steps = 0;
    for (const StepRange some : run.steps_of(named)) finding.touch(some);
  }
  // The figures of a drift are those of its end.
  if (finding.shape == Shape::kDrift)
    named.erase(named.begin(), named.end() - named.size() / kPartsOfDrift);
  take_figures(run, named, finding);
  finding.worst = find_worst(run, finding, evidence, named);
  const Claim& claim = finding.claim.value();
  if (claim.excess_ns() <= kLeastSaving * claim.peers_ns ||
      (finding.kind == Kind::kLastingDifferences && !lasts(claim, evidence)))
    return false;
  check_regions(run.trace, leads_ns, finding);
  if (!run.was_searched_whole && !was_drift) {
    const double found_ns = finding.excess_ns * (evidence.is_whole ? steps : finding.touched_steps);
    lower_savings(std::min(found_ns / sought_ns, 1.0), finding);
  }
  if (finding.shape == Shape::kScattered && !evidence.is_whole)
    finding.touched_steps = finding.measured_steps;
  return true;
}

std::vector<Question> questions_of_slowdown(const Run& run, const Finding& finding) {
  const Claim& claim = finding.claim.value();
  if (run.unnamed.empty() || run.series.in_ticks() || claim.usual_steps.empty()) return {};
  const auto question = [&](std::span<const StepRange> steps) {
    return Question{
        columns_in(run.trace, claim.column), {}, run.unnamed, moments_in(run.series, steps)};
  };
  return {question(claim.steps), question(claim.usual_steps)};
}

bool check_slowdown(const Run& run, std::span<const Evidence> evidence, Finding& finding) {
  const Claim& claim = finding.claim.value();
  const std::vector<size_t> columns = columns_in(run.trace, claim.column);
  const Readings readings = mapped(moments_in(run.series, claim.steps), [&](uint32_t moment) {
    const auto steps = static_cast<double>(run.series.moments[moment].steps.count);
    const auto mean_ns = [&](size_t column) { return run.series.load_of(moment, column).mean_ns; };
    return Reading{moment, steps, sum_of(columns, mean_ns) / steps, claim.peers_ns};
  });
  take_figures(run, readings, finding);
  if (!evidence.empty()) leave_out_named(run, evidence[0], evidence[1], finding);
  return claim.excess_ns() > kLeastSaving * claim.peers_ns;
}

}  // namespace laggard::analysis
