#include "segment/footing.h"

#include <algorithm>

#include "model/schedule.h"

namespace laggard::segment {
namespace {

// A recorder cuts its ticks by the calendar, so its pieces fit a base that is nearly the
// calendar's.
int64_t base_at(const stored::Process& process, int64_t ahead_ns) {
  const int64_t apart_ns = ahead_ns - kRunClockOriginNs;
  return kRunClockOriginNs + process.end_unix_ns() - process.end_ns() +
         (std::abs(apart_ns) <= kTicksAgreeNs ? 0 : apart_ns / kShortestTickNs * kShortestTickNs);
}

}  // namespace

bool awaits_run_clock(const stored::Process& process) {
  return !process.has_base_ns() &&
         process.pace().windows() != static_cast<uint32_t>(Windows::kSteps);
}

format::Footing plain_calendars() {
  format::Footing footing;
  footing.set_ahead_ns(kRunClockOriginNs);
  footing.set_last_ns(INT64_MAX);
  return footing;
}

void add_life(const stored::Process& process, int64_t ahead_ns,
              std::optional<format::Footing>& footing) {
  const int64_t base_ns = process.has_base_ns() ? process.base_ns() : base_at(process, ahead_ns);
  if (!footing) footing.emplace().set_first_ns(INT64_MAX);
  footing->set_ahead_ns(ahead_ns);
  footing->set_first_ns(std::min(footing->first_ns(), process.opened_ns() + base_ns));
  footing->set_last_ns(std::max(footing->last_ns(), process.end_ns() + base_ns));
}

int64_t base_by_calendar(const stored::Process& process, const format::Footing& footing) {
  const int64_t base_ns = base_at(process, footing.ahead_ns());
  const int64_t first_ns = process.opened_ns() + base_ns;
  const bool is_far = first_ns - kFarApartNs > footing.last_ns() ||
                      process.end_ns() + base_ns + kFarApartNs < footing.first_ns();
  return is_far ? base_at(process, footing.ahead_ns() + footing.first_ns() - first_ns) : base_ns;
}

}  // namespace laggard::segment
