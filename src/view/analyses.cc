#include "view/analyses.h"

#include <sys/resource.h>
#include <nlohmann/json.hpp>

#include "analysis/diff/comparison.h"
#include "analysis/report/report.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/describe.h"

namespace laggard::view {
namespace {

using nlohmann::json;

constexpr size_t kListedEpisodes = 50;
constexpr int kNiceness = 5;  // It gives way to pictures.

// The worst few dozen of the whole run, as `laggard stragglers` ranks them.
json describe_episodes(const query::Trace& trace, const query::Selection& selection) {
  const analysis::Stragglers found = analysis::find_stragglers(trace, selection);
  json episodes = json::array();
  for (const analysis::Episode& episode : found.episodes) {
    if (episodes.size() == kListedEpisodes) break;
    episodes.push_back({{"first_step", episode.steps.first},
                        {"steps", episode.steps.count},
                        {"rank", episode.rank},
                        {"other_ranks", episode.ranks.size() - 1},
                        {"region", episode.column},
                        {"excess_ns", episode.excess_ns()},
                        {"ns", episode.ns},
                        {"usual_ns", episode.usual_ns},
                        {"exact", episode.exact}});
  }
  return {{"episodes", std::move(episodes)}, {"limits", analysis::describe_limits(found)}};
}

json describe_diff(const query::Subject& a, const query::Subject& b) {
  const analysis::Comparison comparison({a.trace, a.selection, a.name},
                                        {b.trace, b.selection, b.name});
  json regions = json::array();
  for (const analysis::RegionChange& change : comparison.regions) {
    regions.push_back({{"name", valid_utf8(change.region.name)},
                       {"kind", query::kind_name(change.region.kind)},
                       {"total_ns", change.total_ns},
                       {"doubtful", change.doubtful},
                       {"includes", mapped(change.included, valid_utf8)}});
  }
  return {{"verdict", comparison.verdict()},
          {"text", describe_verdict(comparison)},
          {"total_ns", comparison.total.ns},
          {"same_steps", comparison.step.has_value()},
          {"regions", std::move(regions)}};
}

json answer(std::string_view question, std::span<const query::Subject> subjects) {
  const query::Subject& first = subjects[0];
  if (question == "diff") return describe_diff(first, subjects[1]);
  if (question == "episodes") return describe_episodes(first.trace, first.selection);
  return json(to_json(analysis::Report(first.trace, first.selection)));
}

}  // namespace

// That path leads to this very build, even once its file has been replaced.
json analyse(std::string_view question, std::initializer_list<query::Subject> subjects) {
  return json::parse(
      query::ask_analyst("/proc/self/exe", {"laggard", kAnalystCommand}, question, subjects));
}

void serve_analysis() {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness);
  query::serve_as_analyst([](std::string_view question, std::span<const query::Subject> subjects) {
    return answer(question, subjects).dump();
  });
}

}  // namespace laggard::view
