#include "analysis/fit/search.h"

#include <algorithm>
#include <map>

#include "analysis/fit/term_fit.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostRounds = 10;
// A term that comes and goes is found before a lasting one of up to this many times its size. Its
// fit is blind to the lasting one, but not the other way round.
constexpr double kPreferPassing = 3;
// With this significance, a term counts as half its size.
constexpr double kHalfBelieved = 100;
// So many regions are searched, or fewer where they hold more values than this.
constexpr size_t kMostColumns = 10;
constexpr size_t kSearchedValues = 8'000'000;

// A region that a model leaves uneven, and the two ranks that lead most in it.
struct Suspects {
  Where where;
  std::vector<uint32_t> ranks;
  std::vector<double> leads_ns;  // For each plane, how far the slowest rank lay over its peers.
  double lead_ns = 0;            // The same over the whole run.
};

Suspects suspects_in(const Residual& residual) {
  const Team& team = residual.team;
  Suspects suspects = {residual.where, {}, {}};
  std::map<uint32_t, double> totals_ns;
  for (size_t plane = 0; plane < team.replay.planes(); ++plane) {
    const std::vector<float> values = residual.read(plane, team.peers.ranks);
    const float most = largest(values);
    const size_t place =
        std::ranges::find_if(values, [&](float ns) { return ns >= most; }) - values.begin();
    const double ns = suspects.leads_ns.emplace_back(most - residual.yardstick(plane));
    totals_ns[team.peers.ranks[place % values.size()]] += ns * team.replay.weights()[plane];
    suspects.lead_ns += ns * team.replay.weights()[plane];
  }
  while (suspects.ranks.size() < 2 && !totals_ns.empty()) {
    const auto most =
        std::ranges::max_element(totals_ns, {}, [](const auto& of) { return of.second; });
    suspects.ranks.push_back(totals_ns.extract(most).key());
  }
  return suspects;
}

// The first is for all regions together. There are none if nothing is left that could matter.
std::vector<Suspects> find_suspects(const Team& team, const Model& model) {
  const Replay& replay = team.replay;
  const double least_ns = kLeastSaving * replay.series.recorded_ns;
  const std::vector<size_t> columns = replay.phases.pace_columns();
  std::vector<Where> places = {std::nullopt};
  for (const size_t column : columns) {
    if (columns.size() > 1 && replay.series.regions[column].max_ns > least_ns)
      places.emplace_back(column);
  }
  std::vector<Suspects> all = query::parallel_map(
      places.size(), [&](size_t i) { return suspects_in(Residual(team, model, places[i])); });
  std::stable_sort(all.begin() + 1, all.end(),
                   [](const Suspects& a, const Suspects& b) { return a.lead_ns > b.lead_ns; });
  const size_t most = std::clamp(kSearchedValues / (replay.planes() * team.peers.ranks.size()),
                                 kMostCauses, kMostColumns);
  all.resize(std::min(all.size(), 1 + most));
  all.erase(std::find_if(all.begin() + 1, all.end(),
                         [&](const Suspects& of) { return of.lead_ns < least_ns; }),
            all.end());
  if (all.size() == 1 && all[0].lead_ns < least_ns) return {};
  return all;
}

using Guess = std::pair<size_t, std::optional<FirstGuess>>;  // With its place among the suspects.

std::vector<Course> guess_courses(const TermFit& fit, const Suspects& suspects) {
  const Team& team = fit.residual().team;
  std::vector<Course> courses = query::parallel_map(suspects.ranks.size(), [&](size_t i) {
    const std::vector<uint32_t> one = {suspects.ranks[i]};
    return fit.course_of({one, {1}, others_than(team.peers, one)}, false);
  });
  std::vector<Course> distinct = {lasting_course(team.replay), rising_course(team.replay)};
  for (Course& course : courses) {
    const std::vector<uint32_t>& planes = course.when.members;
    if (dot(pick(suspects.leads_ns, planes), pick(team.replay.weights(), planes)) >=
            kLeastSaving * team.replay.series.recorded_ns &&
        std::ranges::count(distinct, course.heights, &Course::heights) == 0)
      distinct.push_back(std::move(course));
  }
  return distinct;
}

// Ranks that lie far short of the slowest, and seldom are among them, hold nobody up.
bool could_matter(const Residual& residual, const FirstGuess& sketch,
                  std::span<const double> leads_ns) {
  const Replay& replay = residual.team.replay;
  const Course& course = sketch.course;
  const std::vector<uint32_t> planes = thinned<uint32_t>(course.when.members, kFewPlanes);
  const double extra_ns = sum(mapped(planes, [&](size_t plane) {
    return course.when.level * course.heights[plane] * residual.yardstick(plane);
  }));
  if (2 * extra_ns * std::ranges::max(sketch.who.shares) > sum(pick(leads_ns, planes))) return true;
  const std::vector<uint32_t>& all = residual.team.peers.ranks;
  const std::vector<float> shares = gather(sketch.who.shares_by_rank(replay.sample.ranks()), all);
  double saved_ns = 0;
  for (const size_t plane : planes) {
    std::vector<float> values = residual.read(plane, all);
    saved_ns += largest(values);
    const auto rise = static_cast<float>(course.when.level * course.heights[plane]);
    for (size_t i = 0; i < all.size(); ++i) values[i] /= 1 + rise * shares[i];
    saved_ns -= largest(values);
  }
  return saved_ns / extra_ns * sketch.excess_ns > kLeastSaving / 2 * replay.series.recorded_ns;
}

// Guesses times from the ranks that lead, sketches a term for each guess, and completes the largest
// that can be believed. It passes over one that has been `tried` and keeps losing to its rivals.
std::optional<Term> next_term(const Team& team, const Model& model,
                              std::span<const TermPointer> tried) {
  const std::vector<Suspects> suspects = find_suspects(team, model);
  std::vector<std::optional<TermFit>> fits(suspects.size());
  std::vector<Guess> guesses = flattened(query::parallel_map(suspects.size(), [&](size_t place) {
    const TermFit& fit = fits[place].emplace(team, model, suspects[place].where);
    const std::vector<Course> courses = guess_courses(fit, suspects[place]);
    return query::parallel_map(courses.size(),
                               [&](size_t i) { return Guess(place, fit.sketch(courses[i])); });
  }));
  std::multimap<double, Guess*, std::greater<>> by_size;
  for (Guess& guess : guesses) {
    if (!guess.second) continue;
    const bool passes = !guess.second->course.lasts() && !team.replay.series.in_ticks();
    by_size.emplace(guess.second->excess_ns * (passes ? kPreferPassing : 1), &guess);
  }
  // Each in turn is tested, and goes back in line with its size lowered by the doubt that remains.
  while (!by_size.empty()) {
    const auto [size, guess] = *by_size.begin();
    by_size.erase(by_size.begin());
    const TermFit& fit = *fits[guess->first];
    FirstGuess& sketch = guess->second.value();
    if (const std::optional<double> tested = sketch.significance; !tested) {
      if (could_matter(fit.residual(), sketch, suspects[guess->first].leads_ns) &&
          fit.stands_out(sketch))
        by_size.emplace(size * *sketch.significance / (*sketch.significance + kHalfBelieved),
                        guess);
    } else if (auto term = fit.complete(std::move(sketch))) {
      const auto same = [&](const auto& of) {
        return of->where == term->where && of->who.ranks == term->who.ranks &&
               of->course.heights == term->course.heights;
      };
      if (std::ranges::count_if(tried, same) < ptrdiff_t{kMostRepeats}) return term;
    }
  }
  return std::nullopt;
}

// The search saw past outliers. In the end each term must stand out with those counted as noise.
void drop_doubtful(const Team& team, Model& model) {
  model.terms = query::parallel_map(model.terms.size(), [&](size_t i) {
    Term term = *model.terms[i];
    Model others = model;
    std::erase_if(others.terms, [&](const auto& of) {
      return of == model.terms[i] || (!of->sure && !of->shares_ranks_with(term));
    });
    const double found =
        TermFit(team, others, term.where).significance(term.who, term.course, Outliers::kCounted);
    term.sure = term.is_sure_at(found);
    return found >= term.significance_needed() ? std::make_shared<const Term>(term) : nullptr;
  });
  std::erase(model.terms, nullptr);
}

}  // namespace

Model fit_model(const Team& team) {
  Model model;
  std::vector<TermPointer> tried;
  // More terms are slices of a load that has no sets, and each costs more than the last.
  while (team.peers.ranks.size() > 1 && model.terms.size() <= kMostCauses &&
         tried.size() < kMostRounds) {
    std::optional<Term> term = next_term(team, model, tried);
    if (!term) break;
    model.terms.push_back(tried.emplace_back(std::make_shared<const Term>(std::move(*term))));
    model = settle_rivals(team, std::move(model));
  }
  drop_doubtful(team, model);
  return model;
}

}  // namespace laggard::analysis
