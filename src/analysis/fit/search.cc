#include "analysis/fit/search.h"

#include <algorithm>

#include "analysis/fit/next_term.h"
#include "analysis/fit/rivals.h"
#include "analysis/fit/term_fit.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

constexpr size_t kMostRounds = 10;

// The search saw past outliers. In the end each term must stand out with those counted as noise.
void drop_doubtful(const Team& team, Model& model) {
  std::vector<std::shared_ptr<const Term>> kept(model.terms.size());
  query::parallel_for(kept.size(), [&](size_t i) {
    Term term = *model.terms[i];
    Model others = model;
    std::erase_if(others.terms, [&](const auto& of) {
      return of == model.terms[i] || (!of->sure && !of->shares_ranks_with(term));
    });
    const double found =
        TermFit(team, others, term.where).significance(term.who, term.course, Outliers::kCounted);
    term.sure = term.is_sure_at(found);
    if (found >= term.significance_needed())
      kept[i] = std::make_shared<const Term>(std::move(term));
  });
  std::erase(kept, nullptr);
  model.terms = std::move(kept);
}

}  // namespace

Model fit_model(const Team& team) {
  Model model;
  std::vector<std::shared_ptr<const Term>> tried;
  // More terms are slices of a load that has no sets, and each costs more than the last.
  const auto has_room = [&] {
    return team.peers.ranks.size() > 1 && model.terms.size() <= kMostCauses;
  };
  // Settling may let go of ranks that have a cause of their own, so the search then goes on.
  for (size_t pass = 0; pass < kMostRepeats; ++pass) {
    const size_t before = tried.size();
    while (has_room() && tried.size() < kMostRounds) {
      std::optional<Term> term = next_term(team, model, tried);
      if (!term) break;
      model.terms.push_back(tried.emplace_back(std::make_shared<const Term>(std::move(*term))));
      model = settle_rivals(team, std::move(model));
    }
    if (tried.size() == before || model.terms.size() < 2 || !has_room()) break;
    model = settle_all(team, std::move(model));
  }
  drop_doubtful(team, model);
  return model;
}

}  // namespace laggard::analysis
