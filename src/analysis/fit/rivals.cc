#include "analysis/fit/rivals.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/fit/term_fit.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using TermPointer = std::shared_ptr<const Term>;

// Terms whose courses have this much in common may be halves of one.
constexpr double kLikeCourses = 0.7;
// Models are compared in so many regions.
constexpr size_t kColumnsCompared = 6;

double likeness(std::span<const double> a, std::span<const double> b) {
  const auto product = [](auto x, auto y) {
    return std::inner_product(x.begin(), x.end(), y.begin(), 0.0);
  };
  return product(a, b) / std::sqrt(product(a, a) * product(b, b));
}

bool are_rivals(const Term& a, const Term& b) {
  return a.shares_ranks_with(b) || (likeness(a.rises, b.rises) > 0 &&
                                    likeness(a.course.heights, b.course.heights) > kLikeCourses);
}

// Those that the terms raise most.
std::vector<Where> columns_to_compare(const Team& team, std::span<const Term* const> terms) {
  std::multimap<double, size_t, std::greater<>> by_extra;
  for (size_t column = 0; column < team.columns(); ++column) {
    double ns = 0;
    for (const Term* term : terms) ns += term->extra_ns(team, column);
    if (ns > 0) by_extra.emplace(ns, column);
  }
  std::vector<Where> columns;
  for (const auto& [ns, column] : by_extra) columns.emplace_back(column);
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
  const std::vector<Where> columns = columns_to_compare(team, terms);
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

  std::vector<std::vector<double>> by_column(columns.size(), std::vector<double>(models.size()));
  query::parallel_for(columns.size(), [&](size_t place) {
    const Where column = columns[place];
    double rise = 0;
    for (const Term* term : terms) rise = std::max(rise, term->rise(team, column));
    const Noise noise = Residual(team, models[0], column)
                            .noise(Outliers::kCounted)
                            .at_least(kDoubt * rise / (1 + rise));
    query::parallel_for(models.size(), [&](size_t i) {
      const auto lines = Residual(team, models[i], column).lines(ranks, others);
      for (size_t k = 0; k < lines.size(); ++k)
        by_column[place][i] +=
            weights[k] * (noise.misfit(lines[k]) + surprise(mean(lines[k]) / noise.level));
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
