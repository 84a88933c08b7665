#include "sim/life_check.h"

#include <algorithm>
#include <limits>

namespace laggard::sim {
namespace {

// Of a host's rows, at most so many seconds' worth may be lost with it.
constexpr Time kLostWithAHost = 3s;
// For the proof to reach the root, and for the doubt about the pace of the lost ranks.
constexpr Time kDoubtAfterProof = 10s;

}  // namespace

bool Evidence::may_be_cut_short() const {
  const Time deadline = std::chrono::seconds(scenario.settings.deadline_seconds);
  // All of its ranks have, or all but those that start more than the deadline after that.
  const auto has_ended = [&](const Host& host) {
    std::optional<Time> ended_at;
    Time next_start = Time::max();
    for (const uint32_t rank : host.ranks) {
      const Process& process = processes()[rank];
      if (process.has_known_end() && process.clock.time_at(process.end_ns) <= faults.ended_at) {
        ended_at = std::max(ended_at.value_or(0s), process.clock.time_at(process.end_ns));
      } else {
        next_start = std::min(next_start, process.part.starts_at);
      }
    }
    return ended_at && *ended_at + deadline < next_start;
  };
  return deadline < faults.ended_at && std::ranges::any_of(application.hosts(), has_ended);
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

bool Evidence::is_written_off(const Process& process) const {
  return host_of(process).is_proven_gone() &&
         std::ranges::any_of(trace.presence().departures(), [&](const Departure& some) {
           return some.how == ProcessState::kEnded &&
                  !overlap(some.ranks, {{process.rank, 1}}).empty();
         });
}

// A proof takes effect when a root gets it, and a deadline may give up steps until then.
Time Evidence::end_of_loss(const Host& host) const {
  // The doubt is measured on the run's clock, so it grows if that is put forward.
  if (!host.is_proven_gone() || faults.moved_clocks || faults.reset_run_clock) return Time::max();
  return std::max(*host.stay.proven_at(), faults.ended_at + kRecoveryTime) + kDoubtAfterProof +
         3 * scenario.step_time;
}

bool Evidence::was_in_reach(const Host& host, uint64_t own_step) const {
  const auto end_of = [](const Process& process, uint64_t steps) {
    return steps == 0 ? 0.0L : process.steps[steps - 1].ended_at / 1.0s;
  };
  // Of the ranks on or off that host which have ended so many steps.
  const auto least = [&](bool on_host, uint64_t steps, const auto& measure) {
    auto found = std::numeric_limits<long double>::infinity();
    for (const Process& process : processes()) {
      if ((&host_of(process) == &host) == on_host && steps <= process.steps.size())
        found = std::min(found, measure(process, steps));
    }
    return found;
  };
  const auto length_of = [&](const Process& process, uint64_t steps) {
    return end_of(process, steps) - end_of(process, steps - 1);
  };
  uint64_t steps = 0;
  for (const uint32_t rank : host.ranks) steps = std::max(steps, processes()[rank].steps.size());
  long double at = least(true, steps, end_of);
  const long double pace = steps == 0 ? 1 : std::min(at / least(false, steps, end_of), 1.0L);
  while (steps <= own_step) at += pace * least(false, ++steps, length_of);
  return at <= end_of_loss(host) / 1.0s;
}

bool names(const query::Gap& gap, uint32_t rank) {
  return std::ranges::any_of(gap.missing, [&](RankRange range) { return range.contains(rank); });
}

}  // namespace laggard::sim
