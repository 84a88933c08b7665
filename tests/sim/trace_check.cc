#include "sim/trace_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "format/file_log.h"
#include "format/process_facts.h"
#include "model/invariant.h"
#include "sim/alert_check.h"
#include "sim/end_check.h"
#include "sim/partner_check.h"
#include "sim/value_check.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// No two blocks list the same rank as leaving. Readers before release 1.3 would count it twice.
void check_departures(const query::Trace& trace) {
  std::set<uint32_t> listed;
  for (const auto& head : trace.heads()) {
    format::Manifest manifest;
    require(manifest.ParseFromString(head->manifest), "a manifest cannot be read");
    for (const format::Departure& some : manifest.block().departures()) {
      for (const RankRange range : format::from_runs(some.ranks(), kMaxRanks)) {
        for (uint32_t rank = range.first; rank < range.end(); ++rank)
          require(listed.insert(rank).second, "rank {} leaves again at step {}", rank, some.step());
      }
    }
  }
}

void check_outline(const Evidence& evidence) {
  const query::Trace& trace = evidence.trace;
  require(trace.damage().empty() && trace.ended(), "the trace is damaged or has no end");
  const bool all_finished = std::ranges::all_of(evidence.processes(), [](const Process& process) {
    return process.state == Truth::State::kFinished;
  });
  // A host that is lost, or stays away past the deadline, takes the word of its ranks' end along.
  const bool may_not_know = evidence.may_be_cut_short() || evidence.application.has_open_ends();
  require(trace.state() == "finished" ? all_finished : !all_finished || may_not_know,
          "the run is wrongly called {}", trace.state());
  for (const Process& process : evidence.processes()) {
    const std::string_view host = trace.hosts().name_of(process.rank);
    require(trace.block_count() == 0 || host == Application::host_name(process.host) ||
                (host.empty() && evidence.is_written_off(process)),
            "rank {} is on the wrong host", process.rank);
  }
}

void count(const query::Window& window, const query::Block& block, TraceCounts& counts) {
  const uint64_t steps = window.steps.count;
  counts.saved_steps += steps;
  counts.widened_steps += steps > 1 ? steps : 0;
  counts.work_steps += block.shape.work_steps ? steps : 0;
  counts.clock_steps += block.cut() == query::Cut::kClock ? steps : 0;
}

void log_outline(const query::Trace& trace) {
  for (const query::Window& window : trace.windows()) {
    if (!window.saved()) {
      spdlog::info("steps {} to {} are a gap: {}, first of rank {}", window.steps.first,
                   window.steps.end(), window.gap->reason(),
                   window.gap->missing.empty() ? 0 : window.gap->missing[0].first);
    } else if (window.plane == 0) {
      const query::Block& block = trace.block(window.block);
      spdlog::info("steps {} to {} end at {} ms, with the label {} and ticks of {} ms",
                   block.steps().first, block.steps().end(), block.times.back().end_ns / 1'000'000,
                   block.times.back().label, block.tick_ns / 1'000'000);
    }
  }
}

}  // namespace

TraceCounts& TraceCounts::operator+=(const TraceCounts& other) {
  saved_steps += other.saved_steps;
  widened_steps += other.widened_steps;
  work_steps += other.work_steps;
  gap_steps += other.gap_steps;
  clock_steps += other.clock_steps;
  changes_of_kind += other.changes_of_kind;
  known_partners += other.known_partners;
  unknown_partners += other.unknown_partners;
  return *this;
}

TraceCounts check_trace(const std::string& bytes, const Scenario& scenario,
                        const Application& application, const Faults& faults) {
  require(broken_invariants.exchange(0) == 0, "an assertion of the product has failed");
  require(bytes.size() <= scenario.settings.budget_bytes, "the trace has {} bytes, over its budget",
          bytes.size());
  const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(bytes)));
  log_outline(trace);
  const Evidence evidence{trace, scenario, application, faults};
  check_outline(evidence);
  check_departures(trace);
  check_alerts(trace.alerts(), scenario, application);

  const auto lives = (scenario.is_timed() ? check_timed_lives : check_lives_in_rows)(evidence);
  std::optional<query::BlockReader> reader;
  std::optional<ValueCheck> values;
  TraceCounts counts;
  uint64_t next_step = 0;
  for (const query::Window& window : trace.windows()) {
    require(window.steps.first == next_step, "step {} is not covered exactly once", next_step);
    next_step = window.steps.end();
    if (!window.saved()) {
      lives->take_gap(window);
      counts.gap_steps += window.steps.count;
      continue;
    }
    const query::Block& block = trace.block(window.block);
    if (window.plane == 0) {
      counts.changes_of_kind += reader && reader->block().cut() != block.cut() ? 1 : 0;
      values.emplace(evidence, reader.emplace(trace, window.block));
    }
    lives->take_saved(window, reader.value());
    values.value().check(window, *lives);
    count(window, block, counts);
  }
  lives->take_end();
  check_ends(evidence);
  if (scenario.has_partners) check_partners(trace, application, counts);
  return counts;
}

}  // namespace laggard::sim
