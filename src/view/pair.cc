#include "view/pair.h"

#include <nlohmann/json.hpp>

#include "view/analyses.h"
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
  return *diff_.get({a->trace.steps(), a->trace.ended(), b->trace.steps(), b->trace.ended()}, [&] {
    return json_reply(
        analyse("diff", {{a->trace, query::Selection::all(a->trace), before_.name()},
                         {b->trace, query::Selection::all(b->trace), after_.name()}}));
  });
}

}  // namespace laggard::view
