#include "analysis/fit/term_fit.h"

#include <algorithm>
#include <cmath>

#include "analysis/fit/location.h"
#include "analysis/fit/profile.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

constexpr size_t kProfileValues = 1 << 20;
constexpr size_t kMostRepeats = 2;
// A rise of so many deviations is no noise, even where another term makes it look small.
constexpr double kClearDeviations = 3;
// What each measured strength costs, in natural logarithms.
constexpr double kCostOfStrength = 1;
// Ranks that are this share of their peers are left out of the noise, if so many others remain.
constexpr double kLargePart = 0.1;
constexpr size_t kLeastOthers = 3;
// Under this strength, a term did nothing.
constexpr double kIdle = 0.1;
// A rank strays if it lies off the course by so many times what most of the set do, by the second
// multiple of what that quantile of their peers do, and by this share of its rise.
constexpr double kStrayTimes = 3;
constexpr double kStrayOfPeers = 1.5;
constexpr double kNoisyPeers = 0.95;
constexpr double kStrayShare = 0.15;
// A repeated fit must keep this share of the significance.
constexpr double kKeptSignificance = 0.5;
// As a share of the run. It is under kLeastSaving, since terms of one cause add up.
constexpr double kLeastTerm = 0.015;
// A course that is high for this share of the run may be told from the ranks' levels too.
constexpr double kNearlyLasting = 0.9;

// Ranks that another term raises show only a part of what adds to that. If they show it clearly,
// they are given up to the level of the rest.
void allow_for_others(RankProfile& profile, double level) {
  const double centre = median(thinned<double>(profile.rises, kFewRanks));
  for (size_t i = 0; i < profile.rises.size(); ++i) {
    const double rise = profile.rises[i] - centre;
    if (rise > kClearDeviations * profile.error && rise < level)
      profile.rises[i] = centre + std::min(rise * profile.factors[i], level);
  }
}

// Another cause, at nearly the same times, raises its ranks' profile too. They follow the course
// far worse than the rest of the set, and are lowered to its peers. Returns whether any was.
bool lower_strays(const Peers& peers, const Who& who, RankProfile& profile) {
  const auto places_of = [&](std::span<const uint32_t> ranks) {
    std::vector<uint32_t> places;
    for (const uint32_t rank : ranks)
      places.push_back(std::ranges::lower_bound(peers.ranks, rank) - peers.ranks.begin());
    return places;
  };
  const std::vector<uint32_t> members = places_of(who.ranks);
  const std::vector<uint32_t> others = places_of(who.others);
  const double centre = middle(pick(profile.rises, others));
  const double level = middle(pick(profile.rises, members)) - centre;
  const double most =
      std::max(kStrayTimes * median(pick(profile.strays, members)),
               kStrayOfPeers * (1 + level) * quantile(pick(profile.strays, others), kNoisyPeers));
  bool any = false;
  for (const uint32_t i : members) {
    if (profile.strays[i] <= std::max(most, kStrayShare * (profile.rises[i] - centre))) continue;
    profile.rises[i] = centre;
    any = true;
  }
  return any;
}

// The sum of a figure for each plane, over the steps that those ranks were raised in.
double over_their_steps(const Replay& replay, const Who& who, const When& when,
                        std::span<const double> figures) {
  Removal removal = {who.ranks, {}};
  replay.weigh(when, removal);
  const std::vector<double> own = pick(figures, removal.planes);
  return std::inner_product(own.begin(), own.end(), removal.weights.begin(), 0.0);
}

// A period that is carried back to the start of the run may reach planes in which nothing happened.
void trim_idle_start(Term& term) {
  std::vector<uint32_t>& planes = term.course.when.members;
  const auto first = std::find_if(planes.begin(), planes.end() - 1,
                                  [&](uint32_t plane) { return term.strengths[plane] > kIdle; });
  for (const uint32_t plane : std::span(planes.begin(), first))
    term.course.heights[plane] = term.strengths[plane] = 0;
  planes.erase(planes.begin(), first);
}

}  // namespace

TermFit::TermFit(const Team& team, const Model& model, Where where)
    : residual_(team, model, where),
      noise_(residual_.noise(Outliers::kIgnored)),
      usual_ns_(residual_.usual_ns()) {}

Course TermFit::course_of(const Who& who, bool may_last) const {
  const Team& team = residual_.team;
  // Among a few ranks, their own rise would pass for noise.
  const bool apart =
      who.ranks.size() >= kLargePart * team.peers.ranks.size() && who.others.size() >= kLeastOthers;
  const Noise noise = (apart ? residual_.noise_of(who.others, Outliers::kIgnored) : noise_)
                          .times(std::sqrt(1 / who.independent + 1.0 / who.others.size()));
  return fit_course(team.replay, residual_.excess(who), noise, may_last);
}

std::optional<FirstGuess> TermFit::sketch(const Course& guess) const {
  const Team& team = residual_.team;
  RankProfile profile = take_profile(residual_, noise_, guess, team.peers.ranks, kProfileValues);
  allow_for_others(profile, guess.when.level);
  const auto find = [&] {
    return find_who(team.replay.trace, team.peers, profile.rises,
                    kLeastExcess * team.step_ns() / usual_ns_, !guess.lasts());
  };
  std::optional<Who> who = find();
  if (who && lower_strays(team.peers, *who, profile)) who = find();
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
  if (excess_ns * std::ranges::max(who.shares) < kLeastTerm * replay.series.recorded_ns)
    return std::nullopt;
  return FirstGuess{std::move(who), std::move(course), excess_ns};
}

bool TermFit::stands_out(FirstGuess& sketch) const {
  if (!sketch.significance)
    sketch.significance = significance(sketch.who, sketch.course, Outliers::kIgnored);
  return sketch.significance >= 0;
}

FirstGuess TermFit::improved(FirstGuess found, const Course& guess) const {
  // A guess without a level made no allowance for the other terms.
  bool changed = found.course.heights != guess.heights ||
                 (guess.when.level == 0 && !residual_.model.terms.empty());
  for (size_t i = 0; changed && i < kMostRepeats; ++i) {
    std::optional<FirstGuess> better = sketch(found.course);
    if (!better || !stands_out(*better) ||
        better->significance < kKeptSignificance * found.significance.value_or(0))
      break;
    changed = better->course.heights != found.course.heights;
    found = std::move(*better);
  }
  return found;
}

std::optional<Term> TermFit::complete(FirstGuess found, const Course& guess) const {
  if (!stands_out(found)) return std::nullopt;
  std::optional<Term> term = locate_term(improved(std::move(found), guess));
  if (!term || term->where == residual_.where) return term;
  const TermFit there(residual_.team, residual_.model, term->where);
  Course course = there.course_of(term->who, term->course.lasts());
  std::optional<FirstGuess> better = there.sketch(course);
  if (better && there.stands_out(*better)) {
    if (auto moved = there.locate_term(there.improved(std::move(*better), course))) term = moved;
  }
  return term;
}

std::optional<Term> TermFit::fit(const Course& guess) const {
  std::optional<FirstGuess> found = sketch(guess);
  return found ? complete(std::move(*found), guess) : std::nullopt;
}

std::optional<Term> TermFit::fit(const Who& who) const {
  std::optional<FirstGuess> found = sketch(who, true);
  return found && stands_out(*found) ? locate_term(std::move(*found)) : std::nullopt;
}

std::optional<Term> TermFit::locate_term(FirstGuess sketch) const {
  const Team& team = residual_.team;
  Term term = {residual_.where, std::move(sketch.who), std::move(sketch.course)};
  const When& when = term.course.when;
  term.cost = term.who.cost + term.course.cost;
  locate(team, residual_.model, noise_, term);
  term.course.when.level = term.rise(team, term.where);
  if (term.course.when.level <= 0) return std::nullopt;
  term.sure = term.is_sure_at(sketch.significance.value_or(0));
  term.shares.resize(team.replay.sample.ranks());
  for (size_t i = 0; i < term.who.ranks.size(); ++i)
    term.shares[term.who.ranks[i]] = term.who.shares[i];
  term.strengths = term.course.heights;
  // Stalls differ in length. And in a tick, how much a rank works depends on how long it waits.
  if (when.shape == Shape::kScattered || team.replay.moment(when.members.back()).by_clock) {
    const std::vector<double> excess = Residual(team, residual_.model, term.where).excess(term.who);
    for (const size_t plane : when.members) {
      term.strengths[plane] = std::max(excess[plane] / when.level, 0.0);
      term.cost += kCostOfStrength;
    }
    if (when.shape == Shape::kPeriodic) trim_idle_start(term);
  }
  for (size_t column = 0; column < team.columns(); ++column)
    term.excess_ns += term.extra_ns(team, column);
  term.excess_ns *= over_their_steps(team.replay, term.who, when, term.strengths);
  if (term.excess_ns * std::ranges::max(term.who.shares) <
      kLeastTerm * team.replay.series.recorded_ns)
    return std::nullopt;
  return term;
}

double TermFit::significance(const Who& who, const Course& course, Outliers outliers) const {
  const Noise noise = residual_.noise(outliers, who, course);
  const Contrast contrast = noise.contrast(course.heights);
  const std::vector<double> excess = residual_.excess(who);
  const double held =
      std::inner_product(excess.begin(), excess.end(), contrast.weights.begin(), 0.0);
  const double error = mean(course.heights) > kNearlyLasting ? std::min(contrast.error, noise.level)
                                                             : contrast.error;
  const double deviations = std::clamp(held, 0.0, course.when.level) /
                            std::max(error, course.lasts() ? 0 : who.deviation);
  double evidence = 0;
  for (const float share : who.shares) evidence += surprise(share * deviations);
  // Their peers' middle is no surer than their own.
  const size_t peers = residual_.team.peers.ranks.size();
  evidence *= who.independent / who.ranks.size() * (peers - who.ranks.size()) / peers;
  return evidence - who.cost - course.cost;
}

}  // namespace laggard::analysis
