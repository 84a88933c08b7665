#include "salvage/placing.h"

#include <algorithm>
#include <map>

namespace laggard::salvage {
namespace {

// No host of a launch begins so long after all the others have ended.
constexpr int64_t kFarApartNs = 60'000'000'000;

// On the run's clock. Empty by default.
struct Lives {
  int64_t first_ns = INT64_MAX;
  int64_t last_ns = INT64_MIN;

  bool is_empty() const { return first_ns > last_ns; }
  void add(const segment::stored::Process& process, int64_t base_ns) {
    first_ns = std::min(first_ns, process.opened_ns() + base_ns);
    last_ns = std::max(last_ns, process.end_ns() + base_ns);
  }
};

}  // namespace

std::deque<segment::SegmentRing> open_rings(const KeptRows& rows) {
  Lives known;
  int64_t ahead_ns = kRunClockOriginNs;  // The run's clock less the calendar.
  for (const auto& [rank, kept] : rows.processes()) {
    const segment::stored::Process& process = kept.stored();
    if (!process.has_base_ns()) continue;
    if (known.is_empty()) ahead_ns = process.end_ns() + process.base_ns() - process.end_unix_ns();
    known.add(process, process.base_ns());
  }
  std::map<std::string, Lives> by_calendar;
  for (const auto& [rank, kept] : rows.processes()) {
    const segment::stored::Process& process = kept.stored();
    if (segment::awaits_run_clock(process)) {
      by_calendar[kept.segment->origin().host()].add(
          process, process.end_unix_ns() + ahead_ns - process.end_ns());
    }
  }
  if (known.is_empty() && !by_calendar.empty()) known = by_calendar.begin()->second;

  std::deque<segment::SegmentRing> rings;
  for (const auto& [rank, kept] : rows.processes()) {
    const Lives& own = by_calendar[kept.segment->origin().host()];
    const bool is_far = !own.is_empty() && (own.first_ns > known.last_ns + kFarApartNs ||
                                            own.last_ns < known.first_ns - kFarApartNs);
    rings.emplace_back(kept.segment, kept.place,
                       ahead_ns + (is_far ? known.first_ns - own.first_ns : 0));
  }
  return rings;
}

}  // namespace laggard::salvage
