// The facts of stalls that fall on one rank or another, and of periods.
#include <algorithm>
#include <map>

#include "analysis/causes/causes.h"
#include "analysis/facts/facts.h"

namespace laggard::analysis {
namespace {

// A rise is one of a finding's stalls if it has this share of their size.
constexpr double kLeastRise = 0.25;
// A rank's stalls keep to a period if most of their distances differ from it by less than this.
constexpr double kOffPeriod = 0.3;
constexpr double kMostOnPeriod = 0.6;

// Those between the starts of the stretches in which a series over the readings is high.
std::vector<double> distances_of(const Run& run, std::span<const Reading> readings,
                                 const std::function<bool(size_t)>& is_high) {
  const auto starts = filtered(indexes(1, readings.size()),
                               [&](size_t i) { return is_high(i) && !is_high(i - 1); });
  const auto step_of = [&](size_t i) {
    return run.series.moments[readings[starts[i]].place].steps.first;
  };
  return mapped(indexes(1, starts.size()),
                [&](size_t i) { return 1.0 * step_of(i) - step_of(i - 1); });
}

bool are_mostly(std::span<const double> distances, double period) {
  const auto keeps_to_it = [&](double of) { return std::abs(of / period - 1) < kOffPeriod; };
  return filtered(distances, keeps_to_it).size() > kMostOnPeriod * distances.size();
}

// Whether most distances between the large rises of one rank are about the finding's period.
bool recur_on_each_rank(const Run& run, const Evidence& evidence, double period) {
  const std::vector<double> tops_ns = mapped(evidence.details, &Detail::rise_ns);
  const double least_ns =
      kOffPeriod * std::midpoint<double>(quantile(tops_ns, 0.99), std::ranges::max(tops_ns));
  std::vector<double> distances;
  for (const size_t rank : indexes(evidence.details[0].some_rises_ns.size())) {
    append(distances, distances_of(run, evidence.readings, [&](size_t i) {
             return evidence.details[i].some_rises_ns[rank] > least_ns;
           }));
  }
  return are_mostly(distances, period);
}

// The exact time of the slowest rank in the finding's own region.
Readings longest_times(const Run& run, const Finding& finding, Readings readings) {
  for (Reading& of : readings)
    std::tie(of.ns, of.peers_ns) =
        std::pair(run.series.load_of(of.place, finding.column).max_ns / of.steps, 0);
  return readings;
}

// Whether nearly all of the steps that a period names are raised, and few of the others.
bool is_on_beat(const Run& run, const Finding& finding, std::span<const Reading> readings) {
  std::map<uint64_t, Readings> beats;  // By period.
  std::vector<double> others_ns;
  for (const Reading& of : readings) {
    const StepRange steps = run.series.moments[of.place].steps;
    if (!steps.overlaps(finding.steps)) continue;
    const uint64_t since = steps.first - std::min(steps.first, finding.steps.first);
    if (since % finding.period < finding.steps_a_period()) {
      beats[since / finding.period].push_back(of);
    } else {
      others_ns.push_back(of.excess_ns());
    }
  }
  const std::vector<double> rises_ns = mapped(
      beats,
      [usual_ns = median(others_ns)](const auto& of) { return excess_of(of.second) - usual_ns; });
  const double rise_ns = mean(rises_ns);
  return rise_ns > 0 && quantile(rises_ns, 1 - kNearlyAll) > kBorneOut * rise_ns &&
         (others_ns.empty() ||
          quantile(others_ns, kNearlyAll) - median(others_ns) < kNearlyAlways * rise_ns);
}

// A period is seldom a whole number of ticks, so this holds each rise against the one before.
bool recurs_in_ticks(const Run& run, const Finding& finding, std::span<const Reading> readings) {
  const std::vector<double> excess_ns = mapped(readings, &Reading::excess_ns);
  const double usual_ns = quantile(excess_ns, kRestQuantile);
  const auto rises_ns = mapped(excess_ns, [&](double ns) { return std::max(ns - usual_ns, 0.0); });
  // A dip does not end a rise.
  const auto is_high = [&, least_ns = typical(rises_ns) / 2, reach = finding.period / 4](size_t i) {
    return std::ranges::any_of(indexes(i - std::min<size_t>(i, reach), i + 1),
                               [&](size_t of) { return rises_ns[of] > least_ns; });
  };
  return are_mostly(distances_of(run, readings, is_high), finding.period);
}

}  // namespace

bool keeps_its_period(const Run& run, Finding& finding, std::span<const Reading> readings) {
  // Steps that are known only together cannot show a period of not many more.
  const auto is_wide = [&](const Reading& of) {
    return of.steps > 1 && 2 * of.steps > finding.period ? 1.0 : 0;
  };
  if (finding.period == 0 || mean_of(readings, is_wide) > 1 - kNearlyAll) return false;
  // A slow group's rhythm in ticks is only that in which the groups meet.
  if (run.series.in_ticks() && finding.kind == Kind::kSlowGroup) return false;
  if (is_on_beat(run, finding, readings)) return true;
  finding.is_period_rough = true;
  return run.series.in_ticks() && run.was_searched_whole && recurs_in_ticks(run, finding, readings);
}

Question question_of_stalls(const Run& run, const Finding& finding,
                            std::span<const uint32_t> peers) {
  const std::vector<uint32_t> moments = moments_in(run.series, {&finding.steps, 1});
  const auto lead_ns = [&](uint32_t of) {
    return run.series.load_of(of, finding.column).imbalance_ns() /
           run.series.moments[of].steps.count;
  };
  // Stalls that are rare would lie in none of a few blocks from all over.
  const double least_ns =
      quantile(mapped(moments, lead_ns), kRestQuantile) + kBorneOut * finding.excess_ns;
  return {columns_in(run.trace, finding.column),
          finding.ranks,
          filtered(peers, [&](uint32_t of) { return !finding.names(of); }),
          moments,
          finding.ranks.empty() ? std::vector<size_t>() : rival_columns(run.trace, finding),
          true,
          filtered(moments, [&](uint32_t of) { return lead_ns(of) > least_ns; })};
}

bool check_stalls(const Run& run, const Evidence& evidence, Finding& finding) {
  Readings rises = evidence.readings;
  for (const size_t i : indexes(rises.size()))
    std::tie(rises[i].ns, rises[i].peers_ns) = std::pair(evidence.details[i].rise_ns, 0);
  // A tick holds only a piece of a longer stall.
  Readings stalled = filtered(rises, [&](const Reading& of) {
    const Moment& moment = run.series.moments[of.place];
    return !run.has_a_stop(of) &&
           of.ns > kLeastRise * (moment.by_clock
                                     ? std::min(finding.excess_ns, moment.wall_ns / of.steps)
                                     : finding.excess_ns);
  });
  if (stalled.empty()) return false;
  if (!finding.ranks.empty()) {
    check_regions(run.trace, leads_in(evidence, evidence.readings), finding);
    finding.steady = is_steady(evidence.readings);
  }
  // The single steps of a widened window are estimates, but their longest times are exact.
  const bool needs_longest = finding.ranks.empty() || has_widened_windows(run.trace, finding.steps);
  if (finding.shape == Shape::kPeriodic &&
      ((needs_longest && !keeps_its_period(run, finding, longest_times(run, finding, rises))) ||
       (!finding.ranks.empty() && !keeps_its_period(run, finding, evidence.readings))))
    std::tie(finding.shape, finding.period) = std::pair(Shape::kScattered, 0);
  finding.beneath = finding.period != 0 && finding.shape != Shape::kPeriodic &&
                    !recur_on_each_rank(run, evidence, finding.period);

  // Other causes make rises too, so a search of all steps knows better which are these stalls.
  if (finding.shape == Shape::kPeriodic ||
      (run.was_searched_whole &&
       sum_of(stalled, &Reading::steps) >= kNearlyAll * finding.touched_steps))
    return true;
  finding.shape = Shape::kScattered;
  if (!run.series.in_ticks()) {
    finding.excess_ns = typical(mapped(stalled, &Reading::ns));
    std::erase_if(stalled,
                  [&](const Reading& of) { return of.ns < kLeastRise * finding.excess_ns; });
  }
  if (evidence.is_whole) {
    finding.touched_steps = 0;
    for (const StepRange some : run.steps_of(stalled)) finding.touch(some);
  } else {
    finding.touched_steps = std::llround(sum_of(stalled, &Reading::steps));
    finding.measured_steps = std::llround(sum_of(rises, &Reading::steps));
  }
  return true;
}

}  // namespace laggard::analysis
