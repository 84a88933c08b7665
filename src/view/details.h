// The facts that the page shows as text, in the JSON that docs/spec/viewer-http.md describes.
// Callable from any thread. Steps must be in the trace.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "query/selection.h"
#include "view/layers.h"
#include "view/watch.h"

namespace laggard::view {

inline constexpr int64_t kNsPerMs = 1'000'000;

nlohmann::json describe_run(const RunState& state, std::string_view name);
nlohmann::json describe_hosts(const query::Trace& trace);
// The longest few hundred, in order of step.
nlohmann::json describe_gaps(const query::Trace& trace);
// Its ten slowest, or those of its window if it has no list of its own; or its gap.
nlohmann::json describe_step(const query::Trace& trace, uint64_t step, Series series, Scope scope);
// Says which of these ranks finished or died before the last of `steps`. Empty if none did.
std::string describe_ends(const query::Trace& trace, const std::vector<RankRange>& ranks,
                          StepRange steps);
// The first saved step that had not ended by then, or else the last. Some step must be saved.
uint64_t step_at(const query::Trace& trace, int64_t elapsed_ns);

}  // namespace laggard::view
