// Says who died when and where, and what ranks did after their last steps, the same in every
// reader. Pure functions.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "query/trace.h"

namespace laggard::query {

// "rank 2 died first, in solve, at 1:02.345; ranks 0-1,3 died 1.02 s later, in MPI_Allreduce". It
// calls ranks the first only if the times prove that. Empty if the trace has no time of a death.
std::string deaths_text(const Trace& trace);
// For that text: "Deaths", unless some may not have died.
std::string_view deaths_title(const Trace& trace);
// "3.00 ms in output, of which rank 0 has 2.00 ms". Empty if no rank has a tail.
std::string tails_text(const Endings& endings);

nlohmann::ordered_json describe_deaths(const Trace& trace);
nlohmann::ordered_json describe_tails(const Trace& trace, const std::vector<Tail>& tails);
nlohmann::ordered_json describe_tail_counts(const std::vector<Tail>& counts);

}  // namespace laggard::query
