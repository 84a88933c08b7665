#include "analysis/diff/noise.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Wall time also holds start-up and whatever else the machine did, which no run shows the variation
// of.
constexpr double kLeastWallChange = 0.02;
// A difference of a fifth is always a change, and ticks round both totals up.
constexpr double kMostNoise = 0.18;
constexpr double kStandardErrors = 3;
// Neighbouring steps are alike, so noise is also judged from this many long parts of each run.
constexpr size_t kParts = 16;
// Parts alternate if neighbours differ so many times as much as those that are two apart.
constexpr double kLeastRhythm = 3;
// A spike stands above the steps within so many of it, and above this share of all steps.
constexpr size_t kSpikeReach = 3;
constexpr double kOrdinaryShare = 0.9;
// A step under this share of the mean one is next to nothing of the run, however much it varies.
constexpr double kSlightStep = 0.1;

// A step, or the mean one of a widened window.
struct Step {
  StepRange steps;
  double ns = 0;
};
using Steps = std::vector<Step>;

// Where each collective ends a step, the slight steps between two long ones come in any number.
// They would shift the long ones against the other run's, so they are left out.
Steps steps_that_count(const RunProfile& run, WallSource source) {
  Steps all = mapped(run.rows, [&](const RunProfile::Row& row) {
    return Step{row.steps, row.time_ns(source) / static_cast<double>(row.steps.count)};
  });
  if (!run.counts_steps) return all;
  const double least_ns = kSlightStep * mean(mapped(all, &Step::ns));
  const Steps weighty = filtered(all, [&](const Step& of) { return of.ns >= least_ns; });
  return weighty.size() >= kParts ? weighty : all;
}

// Ticks lengthen as a run goes on. This is the work in each of `parts` equal spans of its time.
std::vector<double> work_of_spans(const RunProfile& run, WallSource source, size_t parts) {
  const auto length_ns = [&](const RunProfile::Row& of) { return of.time_ns(source) + 1; };
  const double span_ns = sum_of(run.rows, length_ns) / parts;
  std::vector<double> work_ns(parts, 1);
  double from = 0;
  for (const RunProfile::Row& row : run.rows) {
    const double to = from + length_ns(row) / span_ns;
    for (auto part = static_cast<size_t>(from); part < parts && part < to; ++part) {
      const double inside = std::min(to, part + 1.0) - std::max(from, 1.0 * part);
      work_ns[part] += row.work.mean_ns * inside * span_ns / length_ns(row);
    }
    from = to;
  }
  return work_ns;
}

// The `typical` step of each of `parts` equal numbers of steps.
std::vector<double> times_of_parts(const Steps& steps, size_t parts, const auto& typical) {
  std::vector<std::vector<double>> steps_ns(parts);
  for (size_t i = 0; i < steps.size(); ++i)
    steps_ns[i * parts / steps.size()].push_back(steps[i].ns);
  return mapped(steps_ns, [&](const std::vector<double>& part) { return typical(part) + 1; });
}

// The standard error of B's total over A's, if each part varies alone and in proportion to its
// length. Ratios remove the phases that both runs have, and their differences remove a trend.
double standard_error(const std::vector<double>& a_ns, const std::vector<double>& b_ns) {
  // The median difference of two normal draws is about their standard deviation.
  const auto deviation = [&](size_t apart) {
    return median(mapped(indexes(std::min(apart, a_ns.size()), a_ns.size()), [&](size_t i) {
      return std::abs(std::log(b_ns[i] / a_ns[i] * a_ns[i - apart] / b_ns[i - apart]));
    }));
  };
  // A change in every second part is a rhythm, and no chance.
  const bool alternates = a_ns.size() >= kParts && kLeastRhythm * deviation(2) < deviation(1);
  return deviation(alternates ? 2 : 1) * std::sqrt(dot(a_ns, a_ns)) / sum(a_ns);
}

// Of rare long steps, which no median sees, as shares of A's total.
struct Spikes {
  double standard_error = 0;
  double change = 0;  // By how much their sums differ.
};

// They are chance only as far as both runs have them, and in different steps.
Spikes spikes_of(const std::array<Steps, 2>& runs) {
  const double total_ns = 1 + sum_of(runs[0], [](const Step& of) {
                            return of.ns * static_cast<double>(of.steps.count);
                          });
  std::array<std::vector<double>, 2> spikes;
  for (size_t side = 0; side < runs.size(); ++side) {
    const std::vector<double> ns = mapped(runs[side], &Step::ns);
    const double ordinary_ns = ns.size() >= kParts ? quantile(ns, kOrdinaryShare) : 0;
    spikes[side] = despiked(ns, kSpikeReach);
    for (size_t i = 0; i < ns.size(); ++i)
      spikes[side][i] = std::max(ns[i] - std::max(spikes[side][i], ordinary_ns), 0.0);
  }
  std::array<double, 2> squares = {};
  for (size_t side = 0; side < runs.size(); ++side) {
    const Steps& others = runs[1 - side];
    for (size_t i = 0; i < spikes[side].size(); ++i) {
      const StepRange own = runs[side][i].steps;
      const auto same = std::ranges::lower_bound(others, own.first, {},
                                                 [](const Step& of) { return of.steps.first; });
      // A widened window holds enough steps for the medians to see.
      if (own.count > 1 || (same != others.end() && same->steps != own)) continue;
      const double theirs_ns = same == others.end() ? 0 : spikes[1 - side][same - others.begin()];
      if (spikes[side][i] > 2 * theirs_ns)
        squares[side] += std::pow(spikes[side][i] - theirs_ns, 2);
    }
  }
  return {std::sqrt(2 * std::ranges::min(squares)) / total_ns,
          std::abs(sum(spikes[1]) - sum(spikes[0])) / total_ns};
}

}  // namespace

double noise_share(const std::array<RunProfile, 2>& runs, bool by_wall_clock) {
  const auto source = [&](size_t side) { return runs[side].source(by_wall_clock); };
  const std::array steps = {steps_that_count(runs[0], source(0)),
                            steps_that_count(runs[1], source(1))};
  const auto error_in = [&](size_t parts, const auto& typical) {
    const auto times = [&](size_t side) {
      return runs[side].counts_steps ? times_of_parts(steps[side], parts, typical)
                                     : work_of_spans(runs[side], source(side), parts);
    };
    return standard_error(times(0), times(1));
  };
  // A program's own rare long steps do not move the middle of a part. But where long and short
  // steps are about as many, that leaps from one kind to the other, and the mean is far steadier.
  const size_t parts = std::min({kParts, steps[0].size(), steps[1].size()});
  const double by_middles = error_in(parts, middle<double>);
  const double by_means = error_in(parts, [](const std::vector<double>& of) { return mean(of); });
  double error = 2 * by_means < by_middles ? by_means : by_middles;
  const bool both_count_steps = runs[0].counts_steps && runs[1].counts_steps;
  // Single steps count where a few long ones are much of the run.
  if (both_count_steps && steps[0].size() == steps[1].size())
    error = std::max(error, error_in(steps[0].size(), middle<double>));

  const double least = by_wall_clock ? kLeastWallChange : kLeastChange;
  const auto allowance = [&](double of) {
    return std::clamp(kStandardErrors * of, least, kMostNoise);
  };
  // Spikes excuse no change in the other steps.
  const Spikes spikes = both_count_steps ? spikes_of(steps) : Spikes{};
  return std::min(allowance(std::hypot(error, spikes.standard_error)),
                  allowance(error) + spikes.change);
}

}  // namespace laggard::analysis
