// One run of a scenario that a test has written out, with no fault but those that it brings about.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "format/file_log.h"
#include "query/trace.h"
#include "sim/deployment.h"
#include "sim/trace_check.h"

namespace laggard::sim {

// The product's defaults, for ranks that lie on the hosts in order.
inline Scenario plain_scenario(uint32_t ranks, uint32_t hosts) {
  Scenario scenario;
  scenario.ranks = ranks;
  scenario.hosts = hosts;
  scenario.ranks_in_order = true;
  scenario.aggregators = 2;
  scenario.ring_rows = 4096;
  scenario.step_time = 200ms;
  scenario.tick = 50ms;
  scenario.piece_bytes = 1'000'000;
  return scenario;
}

// Its program marks no steps, and asks for ticks from the start.
inline Scenario scenario_in_ticks(uint32_t ranks, uint32_t hosts, Time length,
                                  const std::function<void(Program&)>& adapt) {
  Scenario scenario = plain_scenario(ranks, hosts);
  scenario.phases = {{Phase::Gait::kNoSteps, length}};
  scenario.adapt = [adapt](Program& program) {
    for (Part& part : program.parts) part.windows = Windows::kClock;
    adapt(program);
  };
  return scenario;
}

// It logs if the variable LAGGARD_SIMULATION_LOG is set.
struct NamedRun {
  NamedRun(uint64_t seed, Scenario chosen)
      : world(seed, logs()), scenario(std::move(chosen)), deployment(world, scenario) {
    spdlog::set_level(logs() ? spdlog::level::debug : spdlog::level::off);
    deployment.rivals_active = false;
  }

  static bool logs() { return std::getenv("LAGGARD_SIMULATION_LOG") != nullptr; }

  // All that a reader has seen so far.
  query::Trace trace() const {
    return query::Trace(
        format::open_memory_log(std::make_shared<std::string>(deployment.run_history.log())));
  }

  bool run_until_gone(uint32_t host) {
    return world.run_until(world.now() + scenario.length() + 1min, [&] {
      return deployment.application.hosts()[host].left_at.has_value();
    });
  }

  // Lets the run end, and checks its trace. No fault excuses a gap.
  TraceCounts finish() { return check(deployment.finish_run()); }

  TraceCounts check(const std::string& bytes) const {
    world.label_log("trace");
    return check_trace(bytes, scenario, deployment.application, {.ended_at = -kRecoveryTime});
  }

  World world;
  const Scenario scenario;
  Deployment deployment;
};

}  // namespace laggard::sim
