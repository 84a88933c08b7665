#include "analysis/fit/term_fit.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// As a share of the run. It is under kLeastSaving, since terms of one cause add up.
constexpr double kLeastTerm = 0.015;

// Ranks that another term raises show only a part of what adds to that. If they show it clearly,
// they are given up to the level of the rest.
void allow_for_others(RankProfile& profile, double level) {
  const double centre = median(thinned<double>(profile.rises, kFewRanks));
  for (size_t i = 0; i < profile.rises.size(); ++i) {
    const double rise = profile.rises[i] - centre;
    if (rise > chance_deviations(1) * profile.error && rise < level)
      profile.rises[i] = centre + std::min(rise * profile.factors[i], level);
  }
}

// The sum of a figure for each plane, over the steps that those ranks were raised in.
double over_their_steps(const Replay& replay, const Who& who, const When& when,
                        std::span<const double> figures) {
  Removal removal = {who.ranks, {}};
  replay.weigh(when, removal);
  return dot(pick(figures, removal.planes), removal.weights);
}

bool is_slight(const Replay& replay, const Who& who, double excess_ns) {
  return excess_ns * std::ranges::max(who.shares) < kLeastTerm * replay.series.recorded_ns;
}

}  // namespace

TermFit::TermFit(const Team& team, const Model& model, Where where)
    : residual_(team, model, where),
      noise_(residual_.noise(Outliers::kIgnored)),
      usual_ns_(residual_.usual_ns()) {}

Course TermFit::course_of(const Who& who, bool may_last) const {
  const Noise noise = noise_.times(std::sqrt(1.0 / who.ranks.size() + 1.0 / who.others.size()));
  return fit_course(residual_.team.replay, residual_.excess(who), noise, may_last);
}

std::optional<FirstGuess> TermFit::sketch(const Course& guess) const {
  const Team& team = residual_.team;
  RankProfile profile =
      take_profile(residual_, noise_, guess, team.peers.ranks, kFewestPlanes * kFewValues);
  allow_for_others(profile, guess.when.level);
  std::optional<Who> who =
      find_who(team.replay, team.peers, profile.rises, kLeastExcess * team.step_ns() / usual_ns_);
  return who ? sketch(std::move(*who), guess.lasts()) : std::nullopt;
}

std::optional<FirstGuess> TermFit::sketch(Who who, bool may_last) const {
  const Replay& replay = residual_.team.replay;
  Course course = course_of(who, may_last);
  std::vector<double> raised_ns = course.heights;
  for (const size_t plane : course.when.members)
    raised_ns[plane] *=
        course.when.level * (course.lasts() ? usual_ns_ : residual_.yardstick(plane));
  const double excess_ns = over_their_steps(replay, who, course.when, raised_ns);
  if (is_slight(replay, who, excess_ns)) return std::nullopt;
  return FirstGuess{std::move(who), std::move(course), excess_ns};
}

bool TermFit::stands_out(FirstGuess& sketch) const {
  sketch.significance = significance(sketch.who, sketch.course, Outliers::kIgnored);
  return sketch.significance >= 0;
}

std::optional<Term> TermFit::fit(const Course& guess) const {
  std::optional<FirstGuess> found = sketch(guess);
  return found && stands_out(*found) ? complete(std::move(*found)) : std::nullopt;
}

std::optional<Term> TermFit::complete(FirstGuess found) const {
  const Team& team = residual_.team;
  // A guess without a level made no allowance for the other terms, and may have had the wrong
  // steps.
  std::optional<FirstGuess> again = sketch(found.course);
  if (again && stands_out(*again) && again->significance >= found.significance.value_or(0) / 2)
    found = std::move(*again);
  Term term = {residual_.where, std::move(found.who), std::move(found.course)};
  const When& when = term.course.when;
  term.cost = term.who.cost + term.course.cost;
  // Among a few ranks, the term itself would pass for their noise.
  locate(team, residual_.model, residual_.noise(Outliers::kIgnored, term.who, term.course), term);
  term.course.when.level = term.rise(team, term.where);
  if (term.course.when.level <= 0) return std::nullopt;
  term.sure = term.is_sure_at(found.significance.value_or(0));
  term.shares = term.who.shares_by_rank(team.replay.sample.ranks());
  term.excess_ns = sum_over(team.columns(), [&](size_t of) { return term.extra_ns(team, of); }) *
                   over_their_steps(team.replay, term.who, when, term.course.heights);
  return is_slight(team.replay, term.who, term.excess_ns) ? std::nullopt : std::optional(term);
}

double TermFit::significance(const Who& who, const Course& course, Outliers outliers) const {
  const Noise noise = residual_.noise(outliers, who, course);
  const Contrast contrast = noise.contrast(course.heights);
  const double held = dot(residual_.excess(who), contrast.weights);
  const double error = mean(course.heights) > 1 - kRestQuantile
                           ? std::min(contrast.error, noise.level)
                           : contrast.error;
  const double deviations = std::clamp(held, 0.0, course.when.level) / error;
  const double evidence =
      sum(mapped(who.shares, [&](float of) { return surprise(of * deviations); }));
  // Their peers' middle is no surer than their own.
  const size_t peers = residual_.team.peers.ranks.size();
  return evidence * (peers - who.ranks.size()) / peers - who.cost - course.cost;
}

}  // namespace laggard::analysis
