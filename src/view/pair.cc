#include "view/pair.h"

#include <nlohmann/json.hpp>

#include "analysis/diff/comparison.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/describe.h"
#include "view/page.h"
#include "view/replies.h"

namespace laggard::view {

Response Pair::answer(const Request& request) {
  const std::string& path = request.path();
  if (path.starts_with("a/")) return before_.answer(request.inside("a/"));
  if (path.starts_with("b/")) return after_.answer(request.inside("b/"));
  if (path == "api/diff") return diff();
  return page_file(path.empty() ? "pair.html" : path)
      .value_or(Response{.status = 404, .body = "There is no such page."});
}

Response Pair::diff() {
  const std::shared_ptr<const RunState> a = before_.state();
  const std::shared_ptr<const RunState> b = after_.state();
  return *diff_.get({a->trace.steps(), b->trace.steps()}, [&] {
    const analysis::Comparison comparison(
        {a->trace, query::Selection::all(a->trace), before_.name()},
        {b->trace, query::Selection::all(b->trace), after_.name()});
    nlohmann::json regions = nlohmann::json::array();
    for (const analysis::RegionChange& change : comparison.regions) {
      regions.push_back({{"name", valid_utf8(change.region.name)},
                         {"kind", query::kind_name(change.region.kind)},
                         {"total_ns", change.total_ns},
                         {"doubtful", change.doubtful},
                         {"includes", mapped(change.included, valid_utf8)}});
    }
    return json_reply({{"verdict", comparison.verdict()},
                       {"text", describe_verdict(comparison)},
                       {"total_ns", comparison.total.ns},
                       {"same_steps", comparison.step.has_value()},
                       {"regions", std::move(regions)}});
  });
}

}  // namespace laggard::view
