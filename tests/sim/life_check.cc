#include "sim/life_check.h"

#include <algorithm>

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
  const auto first_end_of = [&](uint64_t step, bool on_host) {
    Time first = Time::max();
    for (const Process& process : processes()) {
      if ((&host_of(process) == &host) == on_host && step < process.steps.size())
        first = std::min(first, process.clock.time_at(process.steps[step].end_ns));
    }
    return first;
  };
  uint64_t recorded = 0;
  for (const uint32_t rank : host.ranks)
    recorded = std::max(recorded, processes()[rank].steps.size());
  if (own_step < recorded) return true;
  const Time others_end = first_end_of(own_step, false);
  if (others_end == Time::max() || recorded == 0) return others_end <= end_of_loss(host);
  const Time own_last = first_end_of(recorded - 1, true);
  const Time others_last = first_end_of(recorded - 1, false);
  const auto pace = std::min(own_last / 1.0s / (others_last / 1.0s), 1.0L);
  return (own_last + pace * (others_end - others_last)) / 1.0s <= end_of_loss(host) / 1.0s;
}

bool names(const query::Gap& gap, uint32_t rank) {
  return std::ranges::any_of(gap.missing, [&](RankRange range) { return range.contains(rank); });
}

}  // namespace laggard::sim
