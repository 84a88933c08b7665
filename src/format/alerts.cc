#include "format/alerts.h"

#include <algorithm>

#include "format/process_facts.h"
#include "model/limits.h"

namespace laggard::format {
namespace {

// The year 2248. No difference of two such times overflows, even in nanoseconds.
constexpr int64_t kLatestUnixMs = int64_t{1} << 43;

// Both lasted at one moment, since each did from its beginning until it was raised.
bool is_same(const Alert& one, const Alert& other) {
  if (one.kind() != other.kind() || one.since_unix_ms() > other.raised_unix_ms() ||
      other.since_unix_ms() > one.raised_unix_ms())
    return false;
  return one.kind() == Alert::HANG || !overlap(ranks_of(one), ranks_of(other)).empty() ||
         (!one.host().empty() && one.host() == other.host());
}

}  // namespace

bool fits(const Alert& alert, uint32_t ranks) {
  const auto is_time = [](int64_t ms) { return ms >= 0 && ms < kLatestUnixMs; };
  Whereabouts named;
  *named.mutable_ranks() = alert.ranks();
  named.set_count(alert.count());
  return Alert::Kind_IsValid(alert.kind()) && fits(named, ranks) &&
         is_time(alert.since_unix_ms()) && is_time(alert.raised_unix_ms()) &&
         is_time(alert.ended_unix_ms()) &&
         std::ranges::all_of(alert.whereabouts(),
                             [&](const Whereabouts& some) { return fits(some, ranks); });
}

std::vector<laggard::RankRange> ranks_of(const Alert& alert) {
  return from_runs(alert.ranks(), kMaxRanks);
}

bool merge(Alerts& alerts, const Alert& alert) {
  if (!fits(alert, kMaxRanks)) return false;
  for (Alert& known : alerts) {
    if (!is_same(known, alert)) continue;
    const bool ends_it = is_open(known) && !is_open(alert);
    if (ends_it) known.set_ended_unix_ms(alert.ended_unix_ms());
    if (is_open(known) == is_open(alert))
      known.set_is_saved(alert.is_saved() || (known.is_saved() && !ends_it));
    return ends_it;
  }
  *alerts.Add() = alert;
  std::ranges::stable_sort(alerts.pointer_begin(), alerts.pointer_end(), {},
                           &Alert::raised_unix_ms);
  return true;
}

}  // namespace laggard::format
