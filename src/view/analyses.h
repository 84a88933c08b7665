// The answers that take the analysis, in the JSON that docs/spec/viewer-http.md describes. Each is
// made by an analyst, which is this program started anew. Callable from any thread.
#pragma once

#include <nlohmann/json.hpp>

#include <vector>

#include "analysis/stalls/spell.h"
#include "query/analyst.h"

namespace laggard::view {

// The command of this program that calls serve_analysis().
inline constexpr const char* kAnalystCommand = "analyst";

// "report" takes one subject, "diff" two and "campaign" any number.
nlohmann::json analyse(std::string_view question, const std::vector<query::Subject>& subjects);

// What the search for stragglers found.
struct Search {
  nlohmann::json episodes;
  nlohmann::json limits;
  std::vector<analysis::Spell> stalls;  // Each rank's part in all episodes, the worst first.
};

Search search(const query::Subject& subject);

void serve_analysis();

}  // namespace laggard::view
