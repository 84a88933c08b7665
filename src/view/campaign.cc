#include "view/campaign.h"

#include <nlohmann/json.hpp>

#include "model/sequences.h"
#include "view/page.h"
#include "view/replies.h"

namespace laggard::view {

Response Campaign::answer(const Request& request) {
  const std::string& path = request.path();
  for (const size_t i : indexes(jobs_.size())) {
    const std::string folder = fmt::format("{}/", i + 1);
    if (path.starts_with(folder)) return jobs_[i]->answer(request.inside(folder));
  }
  if (path == "api/campaign") return report();
  return page_file(path.empty() ? "campaign.html" : path)
      .value_or(Response{.status = 404, .body = "There is no such page."});
}

Response Campaign::report() {
  const auto states = mapped(jobs_, &Api::state);
  const auto length = [](const auto& of) {
    return std::pair(of->trace.steps(), of->trace.ended());
  };
  return *report_.get(mapped(states, length), [&] {
    std::vector<query::Subject> subjects;
    for (const size_t i : indexes(jobs_.size()))
      subjects.push_back(
          {states[i]->trace, query::Selection::all(states[i]->trace), jobs_[i]->name()});
    return json_reply(analyse("campaign", subjects));
  });
}

}  // namespace laggard::view
