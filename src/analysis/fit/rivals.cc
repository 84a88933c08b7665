// Two terms that were fitted one after the other may have taken each other's ranks, steps or
// regions, or be halves of one. This fits them again in several ways, and keeps the likeliest.
#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/fit/search.h"
#include "analysis/fit/term_fit.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Terms whose courses have this much in common may be halves of one.
constexpr double kLikeCourses = 0.7;
// Models are compared in so many regions.
constexpr size_t kColumnsCompared = 6;

double likeness(std::span<const double> a, std::span<const double> b) {
  return dot(a, b) / std::sqrt(dot(a, a) * dot(b, b));
}

bool are_rivals(const Term& a, const Term& b) {
  return a.shares_ranks_with(b) || (likeness(a.rises, b.rises) > 0 &&
                                    likeness(a.course.heights, b.course.heights) > kLikeCourses);
}

// Those that the terms raise most.
std::vector<size_t> columns_to_compare(const Team& team, std::span<const Term* const> terms) {
  const auto extra_ns = [&](size_t column) {
    return sum_over(terms.size(), [&](size_t i) { return terms[i]->extra_ns(team, column); });
  };
  auto columns = filtered(indexes(team.columns()), [&](size_t of) { return extra_ns(of) > 0; });
  std::ranges::stable_sort(columns, std::greater{}, extra_ns);
  columns.resize(std::min(columns.size(), kColumnsCompared));
  return columns;
}

// The first of the likeliest. `common` are terms that all have.
Model likeliest(const Team& team, const Model& common, std::vector<Model> models) {
  std::vector<const Term*> terms;
  std::vector<double> misfits(models.size());
  for (size_t i = 0; i < models.size(); ++i) {
    for (const TermPointer& term : std::span(models[i].terms).subspan(common.terms.size())) {
      terms.push_back(term.get());
      misfits[i] += term->cost + kCostOfNumber;
    }
  }
  const std::vector<size_t> columns = columns_to_compare(team, terms);
  // A few of the ranks that all these terms treat alike stand for the rest of them.
  std::map<uint64_t, std::vector<uint32_t>> kinds;
  for (const uint32_t rank : team.peers.ranks) {
    uint64_t key = 0;
    for (const Term* term : terms) key = 2 * key + (term->shares[rank] > 0 ? 1 : 0);
    kinds[key].push_back(rank);
  }
  std::vector<uint32_t> ranks;
  std::vector<double> weights;
  for (const auto& [key, all] : kinds) {
    const std::vector<uint32_t> few = thinned<uint32_t>(all, kFewestRanks / kMostCauses);
    ranks.insert(ranks.end(), few.begin(), few.end());
    weights.resize(ranks.size(), 1.0 * all.size() / few.size());
  }
  const std::vector<uint32_t> others = thinned<uint32_t>(team.peers.few, kFewestRanks);

  const auto by_column = query::parallel_map(columns.size(), [&](size_t place) {
    const size_t column = columns[place];
    double rise = 0;
    for (const Term* term : terms) rise = std::max(rise, term->rise(team, column));
    const Noise noise = Residual(team, models[0], column)
                            .noise(Outliers::kCounted)
                            .at_least(kDoubt * rise / (1 + rise));
    return query::parallel_map(models.size(), [&](size_t i) {
      const auto lines = Residual(team, models[i], column).lines(ranks, others);
      return dot(weights, mapped(lines, [&](const auto& of) {
                   return noise.misfit(of) + surprise(mean(of) / noise.level);
                 }));
    });
  });
  for (const std::vector<double>& more : by_column)
    std::ranges::transform(misfits, more, misfits.begin(), std::plus{});
  return std::move(models[std::ranges::min_element(misfits) - misfits.begin()]);
}

// Fits the last two terms again, each with the other in place.
Model polished(const Team& team, const Model& common, Model model) {
  for (size_t turn = 0; turn < 2 && model.terms.size() == common.terms.size() + 2; ++turn) {
    const TermPointer old = model.terms[common.terms.size()];
    model.terms.erase(model.terms.end() - 2);
    if (std::optional<Term> term = TermFit(team, model, old->where).fit(old->course))
      model.terms.push_back(std::make_shared<const Term>(std::move(*term)));
  }
  return model;
}

Model settle(const Team& team, const Model& common, const TermPointer& a, const TermPointer& b) {
  std::vector<Model> models(a->shares_ranks_with(*b) ? 3 : 2, common);
  for (Model& model : models) model.terms.insert(model.terms.end(), {a, b});
  if (models.size() == 3) models[2].multiplies = !common.multiplies;
  query::parallel_for(models.size() - 1,
                      [&](size_t i) { models[i + 1] = polished(team, common, models[i + 1]); });
  return likeliest(team, common, std::move(models));
}

}  // namespace

Model settle_rivals(const Team& team, Model model) {
  const std::vector<TermPointer> earlier(model.terms.begin(), model.terms.end() - 1);
  size_t fresh = 1;  // So many terms at the end have just been fitted.
  for (const TermPointer& old : earlier) {
    const auto rival = std::find_if(model.terms.end() - fresh, model.terms.end(),
                                    [&](const TermPointer& of) { return are_rivals(*old, *of); });
    if (rival == model.terms.end()) continue;
    const TermPointer last = *rival;
    Model common = model;
    std::erase_if(common.terms, [&](const TermPointer& of) { return of == old || of == last; });
    model = settle(team, common, old, last);
    fresh += model.terms.size() - common.terms.size() - 1;
  }
  return model;
}

}  // namespace laggard::analysis
