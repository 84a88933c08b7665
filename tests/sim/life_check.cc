#include "sim/life_check.h"

#include <algorithm>

namespace laggard::sim {
namespace {

// Of a host's rows, at most so many seconds' worth may be lost with it.
constexpr Time kLostWithAHost = 3s;

}  // namespace

bool Evidence::may_be_cut_short() const {
  const auto outlasts_faults = [&](uint32_t rank) {
    const Process& process = processes()[rank];
    return !process.has_known_end() || process.clock.time_at(process.end_ns) > faults.ended_at;
  };
  const auto has_ended = [&](const Host& host) {
    return !host.ranks.empty() && std::ranges::none_of(host.ranks, outlasts_faults);
  };
  return std::chrono::seconds(scenario.settings.deadline_seconds) < faults.ended_at &&
         std::ranges::any_of(application.hosts(), has_ended);
}

bool Evidence::has_true_times() const {
  return std::ranges::all_of(
      processes(), [](const Process& each) { return each.part.starts_at <= kAllStarted; });
}

bool Evidence::is_overdue(Time recorded_at) const {
  const bool has_deadline =
      !scenario.settings.waits_while_rings_last || scenario.patient || may_be_cut_short();
  return has_deadline && recorded_at + std::chrono::seconds(scenario.settings.deadline_seconds) <
                             faults.ended_at + kRecoveryTime;
}

bool Evidence::may_be_lost(const Process& process, Time recorded_at) const {
  const Host& host = host_of(process);
  return host.is_lost() && (recorded_at > *host.left_at - kLostWithAHost ||
                            recorded_at < faults.ended_at + kRecoveryTime);
}

bool names(const query::Gap& gap, uint32_t rank) {
  return std::ranges::any_of(gap.missing, [&](RankRange range) { return range.contains(rank); });
}

}  // namespace laggard::sim
