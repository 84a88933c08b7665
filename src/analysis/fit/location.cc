// Finds the regions in which some ranks are raised: one, all alike, or several by their own
// amounts, whichever is likeliest. Uses all workers.
#include <algorithm>
#include <cmath>

#include "analysis/fit/term_fit.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A term shows best in a region that has this share of it.
constexpr double kShowsBest = 0.6;

struct Estimate {
  double usual_ns = 0;
  double extra_ns = 0;
  double error_ns = 0;
};

Estimate estimate(const Residual& residual, const Noise& noise, const Term& term) {
  const Who& who = term.who;
  std::vector<uint32_t> ranks = thinned<uint32_t>(who.ranks, kFewestRanks);
  const size_t members = ranks.size();
  const std::vector<uint32_t> others = thinned<uint32_t>(who.others, kFewestRanks);
  append(ranks, others);
  const RankProfile profile = take_profile(residual, noise, term.course, ranks, kFewValues);
  const std::vector theirs(profile.rises.begin() + members, profile.rises.end());
  const double centre = middle(theirs);
  const std::vector<double> rises = mapped(indexes(members), [&](size_t i) {
    return (profile.rises[i] - centre) * (residual.model.multiplies ? 1 : profile.factors[i]);
  });
  const double shares = sum_over(members, [&](size_t i) { return who.share_of(ranks[i]); });
  const double rise = who.graded ? sum(rises) / shares : middle(rises);
  const double deviation = std::max(spread(theirs), profile.error);

  std::span<const uint32_t> planes = term.course.when.members;
  if (term.course.when.shape == When::Shape::kDrift)
    planes = planes.last((planes.size() + kPartsOfDrift - 1) / kPartsOfDrift);
  const std::vector<uint32_t> few = thinned(planes, kFewestPlanes);
  const auto usual = mapped(few, [&](size_t plane) { return bulk(residual.read(plane, others)); });
  const double scale_ns = middle(mapped(few, [&](size_t of) { return residual.yardstick(of); }));
  return {std::max(middle(usual) - residual.team.cushion_ns(residual.where), 0.0), rise * scale_ns,
          deviation * scale_ns * std::sqrt(1.0 / members + 1.0 / others.size())};
}

struct Layout {
  std::vector<double> extra_ns;
  double cost = 0;
};

std::vector<Layout> layouts_for(std::span<const Estimate> estimates) {
  const double cost_of_one = std::log(estimates.size()) + kCostOfNumber;
  Layout one = {std::vector<double>(estimates.size()), cost_of_one};
  const auto main = std::ranges::max_element(estimates, {}, &Estimate::extra_ns);
  one.extra_ns[main - estimates.begin()] = std::max(main->extra_ns, 0.0);

  double extra_ns = 0;
  double usual_ns = 1;
  for (const Estimate& of : estimates) extra_ns += of.extra_ns, usual_ns += of.usual_ns;
  Layout alike = {{}, kCostOfNumber};
  Layout several = {{}, 1};
  for (const Estimate& of : estimates) {
    alike.extra_ns.push_back(std::max(extra_ns, 0.0) * of.usual_ns / usual_ns);
    const bool raised = of.extra_ns > 0 && surprise(of.extra_ns / of.error_ns) > cost_of_one;
    several.extra_ns.push_back(raised ? of.extra_ns : 0);
    several.cost += raised ? cost_of_one : 0;
  }
  if (sum(several.extra_ns) == 0) return {one, alike};
  return {one, alike, several};
}

}  // namespace

void locate(const Team& team, const Model& model, const Noise& noise, Term& term) {
  const std::vector<size_t> columns = team.replay.phases.pace_columns();
  std::vector<Estimate> estimates = query::parallel_map(columns.size(), [&](size_t i) {
    return estimate(Residual(team, model, columns[i]), noise, term);
  });
  // Slow work and a slow link are two causes, even on the same ranks.
  const auto in_a_wait = [&](size_t i) { return is_wait(team.replay.trace, columns[i]); };
  const size_t main =
      std::ranges::max_element(estimates, {}, &Estimate::extra_ns) - estimates.begin();
  for (size_t i = 0; i < columns.size(); ++i) {
    if (in_a_wait(i) != in_a_wait(main)) estimates[i].extra_ns = 0;
  }
  double all_ns = 1;
  for (const Estimate& of : estimates) all_ns += std::max(of.extra_ns, 0.0);
  for (Estimate& of : estimates)
    of.error_ns = std::hypot(of.error_ns, kDoubt * of.extra_ns, kLeastNoise * all_ns);
  const Layout best = std::ranges::min(layouts_for(estimates), {}, [&](const Layout& layout) {
    return layout.cost + sum_over(estimates.size(), [&](size_t i) {
             return surprise((estimates[i].extra_ns - layout.extra_ns[i]) / estimates[i].error_ns);
           });
  });

  term.rises.assign(team.columns(), 0);
  term.usual_ns.assign(team.columns(), 0);
  term.where.reset();
  for (size_t i = 0; i < columns.size(); ++i) {
    term.usual_ns[columns[i]] = estimates[i].usual_ns;
    term.rises[columns[i]] =
        best.extra_ns[i] / (estimates[i].usual_ns + team.cushion_ns(columns[i]));
    if (best.extra_ns[i] > kShowsBest * sum(best.extra_ns)) term.where = columns[i];
  }
  term.cost += best.cost;
}

}  // namespace laggard::analysis
