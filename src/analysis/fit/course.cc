#include "analysis/fit/course.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// In natural logarithms, the most that a level at rest costs, since that may be another cause.
constexpr double kMostCostOfRest = 8;
// Ranks may be this many deviations quicker than their peers at rest. More is a dip, and no cause.
constexpr double kQuickerAtRest = 1.5;
// Steps are scattered only if no spell or period has these shares of their evidence. Chance makes
// no period.
constexpr double kMostInSpell = 0.75;
constexpr double kMostInPeriod = 0.4;
// A ramp is tried from so many starts.
constexpr size_t kRampStarts = 10;

double log_of(double share) { return std::log(std::max(1 + share, kDoubt)); }

Course flat_course(When when, size_t planes, double cost) {
  std::vector<double> heights(planes);
  for (const uint32_t plane : when.members) heights[plane] = 1;
  return {std::move(when), std::move(heights), cost};
}

Course spell(size_t first, size_t end, size_t planes) {
  When when = {Shape::kSpell, std::vector<uint32_t>(end - first)};
  std::iota(when.members.begin(), when.members.end(), first);
  const size_t edges = std::min<size_t>((first > 0) + (end < planes), end - first);
  return flat_course(std::move(when), planes, kCostOfNumber + edges * std::log(planes));
}

Course ramp(std::span<const uint64_t> steps, size_t first) {
  const size_t end = steps.size();
  Course course = spell(first, end, steps.size());
  course.when.shape = Shape::kDrift;
  if (first > 0) course.cost += std::log(1.0 * kRampStarts / steps.size());
  for (size_t i = first; i < end; ++i)
    course.heights[i] = (steps[i] + 1.0 - steps[first]) / (steps[end - 1] + 1.0 - steps[first]);
  return course;
}

// The usual value, and that of the higher ones: those that differ, and are above zero.
std::vector<double> likely_levels(std::span<const double> values) {
  std::vector<double> levels = {median(values), median(low_and_high(values)[1])};
  if (levels[1] - levels[0] < kSameLevel * levels[1]) levels.pop_back();
  return filtered(levels, [](double level) { return level > 0; });
}

struct Trial {
  Course course;
  double rest = 0;
  double misfit = INFINITY;
};

class Contest {
 public:
  Contest(const Replay& replay, std::span<const double> excess, const Noise& noise)
      : steps_(replay.steps()),
        is_whole_(replay.sample.whole()),
        excess_(excess),
        smooth_(despiked(excess, 2)),
        logs_(mapped(excess, log_of)) {
    const double high = log_of(std::ranges::max(smooth_));
    noise_ = noise.at_least(kDoubt * std::min(high, 1.0));
    for (const double least = jitter(logs_); double& scale : noise_.scales)
      scale = std::max(scale, least);
    always_ = {lasting_course(replay), 0, noise_.misfit(logs_)};
    always_.course.when.level = middle(std::vector(excess.begin(), excess.end()));
  }

  const Trial& always() const { return always_; }

  Trial best() {
    std::vector<double> rests = {quantile(smooth_, kRestQuantile), median(smooth_)};
    if (rests[0] > 2 * noise_.of_one_step()) rests.push_back(0);
    for (const double rest : rests) {
      const std::vector<double> raised = mapped(excess_, [&](double of) { return of - rest; });
      for (const double level : likely_levels(raised)) try_level(raised, level);
    }
    try_ramps();
    return always_.misfit <= best_.misfit ? always_ : best_;
  }

 private:
  void try_level(std::span<const double> raised, double level) {
    const std::vector<double> evidence = evidence_for(raised, level, noise_.of_one_step());
    auto patterns = best_shapes(evidence, steps_);
    auto& [range, periodic, scattered] = patterns;
    // Among the few steps of a sample, some ordinary ones fall in with any period.
    if (!is_whole_) std::erase_if(periodic.members, [&](uint32_t i) { return evidence[i] < 0; });
    // A shape with a few more steps beside it is two causes.
    if (range.score >= kMostInSpell * scattered.score ||
        periodic.score >= kMostInPeriod * scattered.score)
      scattered.members.clear();
    for (RankStructure& pattern : patterns) {
      if (pattern.members.empty() || !tried_.insert(pattern.members).second) continue;
      if (pattern.members.back() - pattern.members.front() + 1 == pattern.members.size()) {
        // Noise that lingers may hide either end.
        const size_t first = pattern.members.front();
        const size_t end = pattern.members.back() + 1;
        for (const auto& [from, to] : {std::pair(first, end), {0, end}, {first, raised.size()}})
          try_flat(spell(from, to, raised.size()));
        continue;
      }
      const Shape shape = pattern.period > 0 ? Shape::kPeriodic : Shape::kScattered;
      const double cost = kCostOfNumber + cost_of(pattern, evidence);
      try_flat(
          flat_course({shape, std::move(pattern.members), pattern.period}, raised.size(), cost));
    }
  }

  void try_flat(Course course) {
    const std::vector<uint32_t> others = all_but(course.when.members, excess_.size());
    if (others.empty()) return;
    const double rest = middle(pick(excess_, others));
    course.when.level = middle(pick(excess_, course.when.members)) - rest;
    judge(std::move(course), rest);
  }

  void try_ramps() {
    const size_t end = excess_.size();
    for (size_t i = 0; i < kRampStarts; ++i) {
      const size_t first = end * i / kRampStarts;
      if (end - first < kPartsOfDrift) break;
      Course course = ramp(steps_, first);
      course.when.level =
          covariation(course.heights, smooth_) / covariation(course.heights, course.heights);
      const double rest = mean(smooth_) - course.when.level * mean(course.heights);
      judge(std::move(course), rest);
    }
  }

  void judge(Course course, double rest) {
    if (course.when.level <= 0) return;
    std::vector<double> left = logs_;
    double expected = 0;
    for (size_t i = 0; i < left.size(); ++i) {
      if (i == 0 || course.heights[i] != course.heights[i - 1])
        expected = log_of(rest + course.when.level * course.heights[i]);
      left[i] -= expected;
    }
    const double misfit = noise_.misfit(left) + course.cost +
                          std::min(surprise(rest / noise_.level), kMostCostOfRest);
    course.when.level += std::min(rest + kQuickerAtRest * noise_.level, 0.0);
    if (misfit < best_.misfit) best_ = {std::move(course), rest, misfit};
  }

  std::span<const uint64_t> steps_;
  bool is_whole_;
  std::span<const double> excess_;
  std::vector<double> smooth_;
  std::vector<double> logs_;  // Noise grows with the time, so it is the same all over in these.
  Noise noise_;
  std::set<std::vector<uint32_t>> tried_;
  Trial always_;
  Trial best_;
};

}  // namespace

Course lasting_course(const Replay& replay) {
  return flat_course({Shape::kAlways, all_but({}, replay.planes())}, replay.planes(), 0);
}

Course rising_course(const Replay& replay) { return ramp(replay.steps(), 0); }

Course fit_course(const Replay& replay, std::span<const double> excess, const Noise& noise,
                  bool may_last) {
  Contest contest(replay, excess, noise);
  const Trial best = contest.best();
  const Course& course = best.course;
  // Raised nearly always with holes all over, or in the beat of the program's steps against ticks.
  if ((course.when.shape == Shape::kScattered || course.when.shape == Shape::kPeriodic) &&
      course.when.members.size() >=
          (replay.series.in_ticks() ? 0.5 : kNearlyAlways) * replay.planes()) {
    Course always = contest.always().course;
    always.when.level = mean(excess);
    return always;
  }
  const bool mostly_at_rest =
      log_of(best.rest) > log_of(course.when.level / (1 + best.rest)) * mean(course.heights);
  return may_last && mostly_at_rest ? contest.always().course : course;
}

}  // namespace laggard::analysis
