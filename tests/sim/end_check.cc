#include "sim/end_check.h"

#include <algorithm>
#include <set>

#include "format/process_facts.h"
#include "format/roll.h"
#include "query/whereabouts.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using State = Truth::State;

std::vector<uint32_t> ranks_in(const std::vector<RankRange>& ranges) {
  std::vector<uint32_t> ranks;
  for (const RankRange range : ranges) {
    for (uint32_t rank = range.first; rank < range.end(); ++rank) ranks.push_back(rank);
  }
  return ranks;
}

void check_departures(const Evidence& evidence) {
  for (const Departure& departure : evidence.trace.presence().departures()) {
    for (const uint32_t rank : ranks_in(departure.ranks)) {
      if (evidence.is_written_off(evidence.processes()[rank])) {
        require(evidence.scenario.is_timed() ||
                    departure.step >= evidence.processes()[rank].steps.size() ||
                    departure.step == evidence.trace.steps(),
                "lost rank {} is absent from step {}, which it recorded", rank, departure.step);
        continue;
      }
      require(evidence.processes()[rank].way_of_end() == departure.how,
              "rank {} is wrongly said to have {}", rank, query::verb_of(departure.how));
      const uint64_t steps = evidence.processes()[rank].steps.size();
      require(evidence.scenario.is_timed() || departure.step == steps,
              "rank {} ended after {} steps, not {}", rank, steps, departure.step);
    }
  }
}

std::string last_region_of(const Process& process) {
  return process.calls.empty() ? "" : kRegionNames[process.calls.back().region];
}

void check_places_of_the_dead(const Evidence& evidence) {
  for (const Whereabouts& some : evidence.trace.whereabouts()) {
    if (!some.broke_off() ||
        (evidence.scenario.short_of_budget && some.region == format::kUnknownRegion))
      continue;
    for (const uint32_t rank : ranks_in(some.ranks)) {
      if (some.region == format::kUnknownRegion && some.state == Whereabouts::State::kEnded &&
          evidence.host_of(evidence.processes()[rank]).is_proven_gone())
        continue;
      require(some.region == last_region_of(evidence.processes()[rank]),
              "at the end, rank {} is said to have died in '{}'", rank, some.region);
      require(
          evidence.processes()[rank].is_status_told == (some.state == Whereabouts::State::kDead),
          "at the end, the status of rank {} is wrong", rank);
    }
  }
  for (const query::Window& window : evidence.trace.windows()) {
    if (window.saved() || !format::is_of_an_end(window.gap->cause)) continue;
    for (const uint32_t rank : ranks_in(window.gap->missing)) {
      require(evidence.processes()[rank].state == State::kDied &&
                  evidence.processes()[rank].cause_of_its_gap() == window.gap->cause,
              "the gap at step {} says that rank {} died", window.steps.first, rank);
    }
  }
}

void check_death(const Evidence& evidence, const Death& death, const Process& process) {
  require(process.state == State::kDied ||
              (evidence.host_of(process).is_proven_gone() && death.status_unknown),
          "rank {} is among the dead", process.rank);
  require(process.is_status_told || death.status_unknown, "rank {} is said to have died",
          process.rank);
  const std::string region = last_region_of(process);
  require(death.region.value_or(region) == region, "rank {} died in '{}', not in '{}'",
          process.rank, region, death.region.value_or(""));
  if (!evidence.has_true_times() || !process.has_ring()) return;  // Lost before it began.
  // Only the aggregators' clocks date the end of a host.
  if (evidence.host_of(process).is_proven_gone() &&
      (evidence.faults.moved_clocks || evidence.faults.reset_run_clock))
    return;
  const Time at = process.clock.time_at(process.end_ns);
  // Rows that are handed in say only when they end, so such a run starts with its first step's end.
  const Time slack =
      kTimesAgreeWithin + (evidence.scenario.is_timed() ? 0s : evidence.scenario.step_time);
  require(Time(death.earliest_ns) <= at + slack &&
              Time(death.latest_ns.value_or(INT64_MAX)) >= at - slack,
          "rank {} died at {} ms, not between {} and {} ms", process.rank, at / 1ms,
          death.earliest_ns / 1'000'000, death.latest_ns.value_or(0) / 1'000'000);
}

// A last gap counts in the run's length.
void check_length(const Evidence& evidence) {
  const query::Trace& trace = evidence.trace;
  const Faults& faults = evidence.faults;
  if (trace.block_count() == 0 || trace.windows().back().saved() || !evidence.has_true_times() ||
      faults.moved_clocks || faults.reset_run_clock || !trace.has_clock() ||
      trace.end()->how() == format::End::CLOSED)
    return;
  Time last{};
  for (const Process& process : evidence.processes()) {
    if (process.state == State::kRunning || process.part.fate == Fate::kHangs ||
        evidence.host_of(process).is_lost())
      return;
    last = std::max(last, process.clock.time_at(process.end_ns));
  }
  require(Time(trace.length_ns()) <= std::max(last, Time(trace.elapsed_ns())) + kTimesAgreeWithin ||
              evidence.may_be_cut_short(),
          "the run took {} ms, not {}", last / 1ms, trace.length_ns() / 1'000'000);
}

}  // namespace

void check_ends(const Evidence& evidence) {
  check_length(evidence);
  check_departures(evidence);
  check_places_of_the_dead(evidence);
  std::set<uint32_t> dead;
  for (const Death& death : evidence.trace.endings().deaths) {
    for (const uint32_t rank : ranks_in(death.ranks)) {
      require(dead.insert(rank).second, "rank {} dies twice", rank);
      check_death(evidence, death, evidence.processes()[rank]);
    }
  }
  if (evidence.scenario.short_of_budget || evidence.may_be_cut_short()) return;
  for (const Process& process : evidence.processes()) {
    require(process.state != State::kDied || dead.contains(process.rank) ||
                evidence.host_of(process).is_lost(),
            "the death of rank {} is not told", process.rank);
  }
}

}  // namespace laggard::sim
