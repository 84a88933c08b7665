// What readers say of how a run's ranks were joined. Pure functions.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "format/trace.pb.h"

namespace laggard::query {

// Such as "by MPI". Empty if the trace does not say.
std::string joining_text(const format::Origins& origins);
// A sentence on the ranks that may be of another launch. Empty if nothing points at any.
std::string odd_ranks_text(const format::Origins& origins);
nlohmann::ordered_json describe_origins(const format::Origins& origins);

}  // namespace laggard::query
