// Words an alert, the same in the job's log, in the live status and in every reader. Pure
// functions. Each alert must fit a run, as format/alerts.h says.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <string>

#include "format/alerts.h"

namespace laggard::query {

class Trace;

// The hang that lasted until the run ended. Null if there was none.
const format::Alert* last_hang(const Trace& trace);
// Whether a signal or a debugger had stopped the ranks that a hang waits for.
bool is_of_stopped_ranks(const format::Alert& alert);

// "hang" or "slowdown"
const char* kind_name(const format::Alert& alert);

// "hang since 2027-01-05 13:04:59, in step 12: the job waits for rank 3 on n2; ..."
std::string alert_text(const format::Alert& alert);
// "recovered at 2027-01-05 13:05:41: ..."
std::string recovery_text(const format::Alert& alert);
// The first, as a sentence that also says when it ended, if it has.
std::string alert_story(const format::Alert& alert);

// As docs/spec/alerts.md says. The second has the kind "recovered".
nlohmann::ordered_json describe_alert(const format::Alert& alert);
nlohmann::ordered_json describe_recovery(const format::Alert& alert);
nlohmann::ordered_json describe_alerts(const format::Alerts& alerts);

}  // namespace laggard::query
