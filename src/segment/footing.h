// Places a ring that never learnt the run's clock on it. The place depends only on the ring and on
// the footing that the run's log holds, so all readers agree on it. Pure functions.
#pragma once

#include <optional>

#include "segment/segment.pb.h"

namespace laggard::segment {

// No host of a launch begins so long after all the others have ended.
inline constexpr int64_t kFarApartNs = 60'000'000'000;

// Whether its ring has a clock, and never learnt the run's.
bool awaits_run_clock(const stored::Process& process);

// Believes every calendar.
format::Footing plain_calendars();
// Makes the footing's span take in the life of `process`, where its own calendar puts it if nothing
// else does. `ahead_ns` is the run's clock less the calendar.
void add_life(const stored::Process& process, int64_t ahead_ns,
              std::optional<format::Footing>& footing);

// The run's clock less the ring's. If the host's calendar puts the life far outside the footing's
// span, that calendar is wrong, and the process is taken to begin with the span.
int64_t base_by_calendar(const stored::Process& process, const format::Footing& footing);

}  // namespace laggard::segment
