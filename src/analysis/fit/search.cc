#include "analysis/fit/search.h"

#include <algorithm>

#include "analysis/fit/next_term.h"
#include "analysis/fit/rivals.h"
#include "analysis/fit/term_fit.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostRounds = 10;
// More terms than this are slices of a load that has no sets, and each costs more than the last.
constexpr size_t kMostTerms = 5;
constexpr size_t kMostPasses = 2;
// In natural logarithms, what each other doubtful term adds to the significance that one needs.
constexpr double kCostOfCompany = 1;

size_t named_ranks(const Model& model) {
  size_t count = 0;
  for (const auto& term : model.terms) count += term->who.ranks.size();
  return count;
}

// Of each term, against what the others leave. Doubtful ones on other ranks count as noise.
std::vector<double> significances(const Team& team, const Model& model,
                                  std::span<const uint8_t> doubtful) {
  std::vector<double> found(model.terms.size());
  query::parallel_for(found.size(), [&](size_t i) {
    const Term& term = *model.terms[i];
    Model others = {{}, model.multiplies};
    for (size_t k = 0; k < found.size(); ++k) {
      if (k != i && (doubtful[k] == 0 || model.terms[k]->shares_ranks_with(term)))
        others.terms.push_back(model.terms[k]);
    }
    found[i] =
        TermFit(team, others, term.where).significance(term.who, term.course, Outliers::kCounted);
  });
  return found;
}

// Terms that are not sure may all be noise, so each must stand out with the others left in it.
void drop_doubtful(const Team& team, Model& model) {
  std::vector<uint8_t> doubtful(model.terms.size());
  const std::vector<double> alone = significances(team, model, doubtful);
  for (size_t i = 0; i < alone.size(); ++i)
    doubtful[i] = model.terms[i]->is_sure_at(alone[i]) ? 0 : 1;
  const std::vector<double> found = significances(team, model, doubtful);
  const size_t rivals = std::ranges::count(doubtful, 1);
  std::vector<std::shared_ptr<const Term>> kept;
  for (size_t i = 0; i < found.size(); ++i) {
    Term term = *model.terms[i];
    if (found[i] <
        term.significance_needed() + (doubtful[i] != 0 ? kCostOfCompany * (rivals - 1) : 0))
      continue;
    term.sure = term.is_sure_at(found[i]);
    kept.push_back(std::make_shared<const Term>(std::move(term)));
  }
  model.terms = std::move(kept);
}

}  // namespace

Model fit_model(const Team& team) {
  Model model;
  std::vector<std::shared_ptr<const Term>> tried;
  // Settling may let go of ranks that have a cause of their own, so the search then goes on.
  for (size_t pass = 0; pass < kMostPasses && team.peers.ranks.size() > 1; ++pass) {
    const size_t before = tried.size();
    while (tried.size() < kMostRounds && model.terms.size() < kMostTerms) {
      std::optional<Term> term = next_term(team, model, tried);
      if (!term) break;
      model.terms.push_back(tried.emplace_back(std::make_shared<const Term>(std::move(*term))));
      model = settle_rivals(team, std::move(model));
    }
    if (tried.size() == before || model.terms.size() >= kMostTerms) break;
    const size_t ranks = named_ranks(model);
    model = settle_all(team, std::move(model));
    if (named_ranks(model) == ranks) break;
  }
  drop_doubtful(team, model);
  return model;
}

}  // namespace laggard::analysis
