// Lists of alerts, which any two holders can merge in any order. An alert has no number: two are
// the same if they tell of the same trouble at the same time. So a new root that finds a trouble
// again adds nothing. Pure functions.
#pragma once

#include <vector>

#include "format/trace.pb.h"
#include "model/range.h"

namespace laggard::format {

// In the order in which they were raised.
using Alerts = google::protobuf::RepeatedPtrField<Alert>;

inline bool is_open(const Alert& alert) { return alert.ended_unix_ms() == 0; }
// Whether it is well formed, for a run of so many ranks.
bool fits(const Alert& alert, uint32_t ranks);
// Needs fits().
std::vector<laggard::RankRange> ranks_of(const Alert& alert);

// Adds the alert, or what it says of the end of one in the list. Returns whether that was news.
// One that is malformed is ignored.
bool merge(Alerts& alerts, const Alert& alert);

}  // namespace laggard::format
