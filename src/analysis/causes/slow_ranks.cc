// Turns the terms that explain each group's values into causes.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/fit/search.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A value gives up no more than this many times the excess, so that another cause keeps its own.
// One that dwarfs the usual time varies more, and may give up more.
constexpr double kMostOfOwn = 1.4;

// Peers are no yardstick if they are nearly idle, while this share of them does this many times
// their work. That work cannot vanish; it can only be dealt out.
constexpr double kLargeSet = 0.25;
constexpr double kIdlePeers = 2.5;

void note_location(const Team& team, const Term& term, Finding& finding) {
  const query::Trace& trace = team.replay.trace;
  const auto excess =
      mapped(indexes(team.columns()), [&](size_t of) { return term.extra_ns(team, of); });
  finding.work_ns = std::max(sum(term.usual_ns), 1.0);
  finding.excess_ns = sum(excess);
  const double usual_ns =
      sum_over(excess.size(), [&](size_t of) { return excess[of] > 0 ? term.usual_ns[of] : 0; });
  name_region(trace, excess, finding);
  const size_t main = std::ranges::max_element(excess) - excess.begin();
  const bool alike = excess[main] * (usual_ns - term.usual_ns[main]) <=
                     2 * (finding.excess_ns - excess[main]) * term.usual_ns[main];
  // Functions are told apart by samples, so there a program is always slower in several.
  if (usual_ns > kNearlyWhole * finding.work_ns && alike && !trace.parent_of(main) &&
      excess[main] < kNearlyWhole * finding.excess_ns) {
    finding.column.reset();
    finding.other_columns.clear();
    finding.top_column = main;
  }
}

// That of the last of a model's terms. Scaling keeps each rank's own noise.
Cause cause_of(const Team& team, const Model& model) {
  const Replay& replay = team.replay;
  const Term& term = *model.terms.back();
  const std::vector<uint32_t>& ranks = term.who.ranks;
  Cause cause = new_cause(replay, {.ranks = ranks}, &team.peers, {ranks}, term.course.when);
  std::tie(cause.excess_ns, cause.sure) = std::pair(term.excess_ns, term.sure);
  Finding& finding = cause.finding;
  note_location(team, term, finding);
  if (!(finding.column && is_wait(replay.trace, *finding.column)))
    cause.sharers = team.peers.ranks.size();
  cause.must_be_shared = cause.sharers > 0 && ranks.size() >= kLargeSet * cause.sharers &&
                         2 * finding.touched_steps > replay.counted_steps() &&
                         finding.work_ns + finding.excess_ns > kIdlePeers * finding.work_ns;
  cause.removals[0].columns =
      filtered(replay.phases.pace_columns(), [&](size_t of) { return term.rises[of] > 0; });
  Model rest = model;
  rest.terms.pop_back();
  std::vector<std::pair<Residual, Residual>> residuals;
  for (size_t column = 0; column < team.columns(); ++column)
    residuals.emplace_back(Residual(team, model, column), Residual(team, rest, column));
  replay.measure(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    const std::vector<float> with = residuals[column].first.factors(plane, ranks);
    const std::vector<float> without = residuals[column].second.factors(plane, ranks);
    const auto cushion_ns = static_cast<float>(team.cushion_ns(column));
    const auto usual_ns =
        static_cast<float>(bulk(residuals[column].first.read(plane, term.who.others)));
    for (size_t i = 0; i < values.size(); ++i) {
      const float rise = with[i] - without[i];
      const float most_ns = kMostOfOwn * usual_ns * rise * std::max(rise, 1.0F);
      values[i] -= std::min({(values[i] + cushion_ns) * rise / with[i], most_ns, values[i]});
    }
  });
  return cause;
}

}  // namespace

std::optional<size_t> main_column(std::span<const double> ns_by_column) {
  const double all_ns = sum(filtered(ns_by_column, [](double ns) { return ns > 0; }));
  const auto most = std::ranges::max_element(ns_by_column);
  if (all_ns == 0 || 2 * *most < all_ns) return std::nullopt;
  return most - ns_by_column.begin();
}

// The whole program would say nothing, so then it is the main one after all.
void name_region(const query::Trace& trace, std::span<const double> ns_by_column,
                 Finding& finding) {
  const size_t main = std::ranges::max_element(ns_by_column) - ns_by_column.begin();
  finding.column = trace.parent_of(main) ? main : main_column(ns_by_column);
  for (std::optional<size_t> outer = main; outer && trace.parent_of(*outer);
       outer = trace.parent_of(*outer)) {
    const auto inside_ns = [&](size_t of) {
      return lies_within(trace, of, *outer) ? ns_by_column[of] : 0;
    };
    if (2 * sum_over(ns_by_column.size(), inside_ns) < sum(ns_by_column)) continue;
    finding.column = outer;
    break;
  }
  finding.top_column = finding.column == main ? Where() : main;
  finding.other_columns = filtered(indexes(ns_by_column.size()), [&](size_t of) {
    return finding.column && ns_by_column[of] > kLargeLoss * ns_by_column[main] &&
           !lies_within(trace, of, *finding.column);
  });
  std::ranges::sort(finding.other_columns, std::greater{},
                    [&](size_t of) { return ns_by_column[of]; });
}

Causes find_slow_ranks(const Replay& replay) {
  Candidates found(replay);
  for (const Peers& peers : replay.groups) {
    const Team team(replay, peers);
    Model model = fit_model(team);
    // The largest is fixed first as a rule, and takes with it what it multiplied.
    std::ranges::stable_sort(model.terms, {}, [](const auto& term) { return term->excess_ns; });
    for (; !model.terms.empty(); model.terms.pop_back())
      found.all.push_back(cause_of(Team(found.rest(), peers), model));
  }
  return std::move(found.all);
}

}  // namespace laggard::analysis
