#include "analysis/fit/search.h"

#include <algorithm>

#include "analysis/fit/next_term.h"
#include "analysis/fit/rivals.h"
#include "analysis/fit/term_fit.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostRounds = 10;
// In natural logarithms. The least stands for the regions and sizes that were tried, and each other
// doubtful term adds to it. Noise very seldom reaches the last.
constexpr double kLeastSignificance = 6;
constexpr double kCostOfCompany = 1;
constexpr double kSure = 50;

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
  std::ranges::transform(significances(team, model, doubtful), doubtful.begin(),
                         [](double of) { return of < kSure; });
  const std::vector<double> found = significances(team, model, doubtful);
  const size_t rivals = std::ranges::count(doubtful, 1);
  std::vector<std::shared_ptr<const Term>> kept;
  for (size_t i = 0; i < found.size(); ++i) {
    if (found[i] < kLeastSignificance + (doubtful[i] != 0 ? kCostOfCompany * (rivals - 1) : 0))
      continue;
    Term term = *model.terms[i];
    term.sure = found[i] >= kSure + term.who.cost;
    kept.push_back(std::make_shared<const Term>(std::move(term)));
  }
  model.terms = std::move(kept);
}

}  // namespace

Model fit_model(const Team& team) {
  Model model;
  for (size_t round = 0; round < kMostRounds && team.peers.ranks.size() > 1; ++round) {
    std::optional<Term> term = next_term(team, model);
    if (!term) break;
    model.terms.push_back(std::make_shared<const Term>(std::move(*term)));
    model = settle_rivals(team, std::move(model));
  }
  model = settle_all(team, std::move(model));
  drop_doubtful(team, model);
  return model;
}

}  // namespace laggard::analysis
