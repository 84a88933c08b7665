// The answers that take the analysis, in the JSON that docs/spec/viewer-http.md describes. Each is
// made by an analyst, which is this program started anew. Callable from any thread.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <initializer_list>

#include "query/analyst.h"

namespace laggard::view {

// The command of this program that calls serve_analysis().
inline constexpr const char* kAnalystCommand = "analyst";

// "report" and "episodes" take one subject, and "diff" two.
nlohmann::json analyse(std::string_view question, std::initializer_list<query::Subject> subjects);

void serve_analysis();

}  // namespace laggard::view
