// A host that is silent may be lost or only away. Nothing is given up that it could still bring.
#include <gtest/gtest-spi.h>

#include "sim/named_run.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

Scenario rows_on_two_hosts(uint64_t steps) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.ring_rows = 200;
  scenario.steps = steps;
  return scenario;
}

Scenario with_slow_first_step(uint32_t ranks, const std::function<void(Program&)>& adapt) {
  Scenario scenario = plain_scenario(ranks, 2);
  scenario.phases = {{Gait::kHang, 12s}, {Gait::kEqual, 17s}};
  scenario.adapt = [adapt](Program& program) {
    for (Part& part : program.parts) part.first_step_seconds = 120;
    adapt(program);
  };
  return scenario;
}

TEST(Outage, OfOneAgentWithinTheRingsCostsNothing) {
  NamedRun run(0, rows_on_two_hosts(400));
  run.world.run_until(14s);
  run.deployment.agents[1]->pause(36s);
  EXPECT_EQ(run.finish().gap_steps, 0);
}

TEST(Outage, OfOneAgentCostsOnlyWhatDidNotFitTheRings) {
  NamedRun run(0, rows_on_two_hosts(800));
  run.world.run_until(14s);
  run.deployment.agents[1]->pause(500 * run.scenario.step_time);
  const TraceCounts counts = check_trace(run.deployment.finish_run(114s), run.scenario,
                                         run.deployment.application, {.ended_at = 114s});
  EXPECT_NEAR(counts.gap_steps, 500 - run.scenario.ring_rows, 20);
}

// The rings are full after 40 s, and the links come back 2 s after the cut has healed.
TEST(Outage, ThatEndsJustBeforeTheRingsAreFullIsExpectedToOverflowThem) {
  NamedRun run(0, rows_on_two_hosts(400));
  run.world.is_severed = [&](const Machine&, const Machine&) { return run.world.now() < 39900ms; };
  run.world.run_until(39s);
  run.world.weather = {.slowest_opening = 2s, .ways_stay_open = true};
  const TraceCounts counts = check_trace(run.deployment.finish_run(40s), run.scenario,
                                         run.deployment.application, {.ended_at = 40s});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts.gap_steps, 0), "gap_steps");
  EXPECT_LT(counts.gap_steps, kRecoveryTime / run.scenario.step_time);
}

// No standby is sent until the step is 5 s overdue.
TEST(Outage, ThatBeginsSecondsAfterTheLastStepIsExpectedToTakeThoseSeconds) {
  Scenario scenario = with_slow_first_step(2, [](Program& program) {
    program.stays[1] = {Stay::End::kLost, 10s};
  });
  scenario.phases = {{Gait::kEqual, 5s}, {Gait::kNoSteps, 35s}};
  NamedRun run(0, scenario);
  run.finish();
  Time saved{};
  const query::Trace trace = run.trace();
  for (const query::Window& window : trace.windows()) {
    if (window.saved()) saved += Time(trace.times(window)[0].wall_ns);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(saved / 1ms, 8000), "8000");
  EXPECT_GE(saved / 1ms, 4000);
}

// One host is told the run's clock before an aggregator's steady clock jumps, and the other after.
TEST(Outage, AcrossAJumpOfTheClockStatesItAndDoesNotLengthenTheRun) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.phases = {{Gait::kEqual, 7s}};
  scenario.calendars_agree = false;
  scenario.adapt = [](Program& program) { program.parts[1].ends_at = 3500ms; };
  NamedRun run(0, scenario);
  run.world.is_severed = [&](const Machine& from, const Machine&) {
    return &from == run.deployment.agents[0] && run.world.now() < 8s;
  };
  run.world.run_until(4s);
  run.deployment.root()->jump_clock(4s);
  run.deployment.finish_run();
  EXPECT_LE(run.trace().elapsed_ns() / 1e9, 7.5);
  EXPECT_NEAR(run.trace().clock_error_ms(), 4000, 50);
}

TEST(Outage, OfAllWhoKnowTheClockLeavesItsErrorUnknown) {
  NamedRun run(0, scenario_in_ticks(2, 2, 60s, [](Program&) {}));
  run.world.is_severed = [&](const Machine& from, const Machine& to) {
    const bool is_early = run.world.now() < 10s;
    const Machine* const cut_off = run.deployment.agents[is_early ? 1 : 0];
    return (&from == cut_off || &to == cut_off) && run.world.now() < 45s;
  };
  run.world.run_until(9s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(2s);
  run.deployment.finish_run();
  EXPECT_EQ(run.trace().clock_error_ms(), kUnknownClockError);
}

TEST(SlowLink, GivesTheClockAnErrorOfItsRoundTrip) {
  for (const Time delay : {0ms, 300ms}) {
    NamedRun run(0, scenario_in_ticks(2, 2, 20s, [](Program&) {}));
    run.deployment.agents[1]->link_delay = delay;
    run.deployment.finish_run();
    EXPECT_NEAR(run.trace().clock_error_ms(), delay / 1ms, 20);
  }
}

// The late rank's age says too little, and so does its calendar.
TEST(LateRank, WithACalendarThatIsBehindDoesNotShortenTheRun) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.phases = {{Gait::kEqual, 18s}};
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) part.windows = Windows::kSteps;
    program.parts[0].steps = program.parts[1].steps = 40;
    program.parts[1].starts_at = 6s;
  };
  NamedRun run(0, scenario);
  run.deployment.application.hosts()[1].clock.calendar_ahead -= 6s;
  run.deployment.finish_run();
  const Process& late = run.deployment.application.processes()[1];
  EXPECT_NEAR(run.trace().elapsed_ns() / 1e9, late.steps.back().ended_at / 1.0s, 0.5);
}

// The other rank's steps lie beside the first one's last, and its calendar is an hour ahead.
TEST(FinishedRank, AddsNoOverlapToTheRunWhateverTheCalendars) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.phases = {{Gait::kEqual, 10s}};
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) part.windows = Windows::kSteps;
    program.parts[0].step_time = 2s;
    program.parts[0].steps = 4;
    program.parts[1].steps = 40;
  };
  NamedRun run(0, scenario);
  run.deployment.application.hosts()[1].clock.calendar_ahead += 1h;
  run.deployment.finish_run();
  EXPECT_LE(run.trace().elapsed_ns() / 1e9, 10.5);
}

TEST(Outage, ThatNeverEndsIsNotBlamedOnTheRingsThatItFills) {
  Scenario scenario = rows_on_two_hosts(600);
  scenario.adapt = [](Program& program) { program.stays[1] = {Stay::End::kLost, 10s}; };
  NamedRun run(0, scenario);
  EXPECT_GT(run.finish().gap_steps, 2 * scenario.ring_rows);
  const query::Trace trace = run.trace();
  for (const query::Window& window : trace.windows())
    EXPECT_TRUE(window.saved() || window.gap->cause == format::Gap::MISSING) << window.steps.first;
}

// A ring without ticks says which steps it has dropped, and so many would need no census.
TEST(Outage, ThatNeverEndsIsNotBlamedOnARingThatDropsThousandsOfSteps) {
  Scenario scenario = rows_on_two_hosts(6000);
  scenario.settings.deadline_seconds = 20;
  scenario.settings.waits_while_rings_last = false;
  scenario.step_time = 10ms;
  scenario.ring_rows = 400;
  scenario.adapt = [](Program& program) { program.stays[1] = {Stay::End::kLost, 10s}; };
  NamedRun run(0, scenario);
  EXPECT_GT(run.finish().gap_steps, 2000);
  const query::Trace trace = run.trace();
  EXPECT_TRUE(std::ranges::all_of(trace.windows(), [](const query::Window& window) {
    return window.saved() || window.gap->cause == format::Gap::MISSING;
  }));
}

// Only the other aggregators remember that the job seemed over.
TEST(Outage, OfTheRootAndTwoStoresLeavesNoRunOpenThatHasLostAHost) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = plain_scenario(2, 2);
    scenario.phases = {{Gait::kEqual, 20s}};
    scenario.aggregators = 3;
    scenario.settings.tile_ranks = 1;
    scenario.settings.deadline_seconds = 40;
    scenario.adapt = [](Program& program) {
      program.stays = {{Stay::End::kGivenBack, 1s}, {Stay::End::kLost, 18s}};
    };
    NamedRun run(seed, scenario);
    run.world.run_until(35s);
    run.deployment.root()->crash(2s + 1s * seed);
    run.deployment.stores[0]->crash(14s);
    run.deployment.stores[1]->crash(14s);
    EXPECT_TRUE(run.world.run_until(130s, [&] { return run.deployment.run_history.ended(); }));
  }
}

TEST(Outage, ThatLeavesALastGapDoesNotShortenTheRun) {
  Scenario scenario = plain_scenario(1, 1);
  scenario.phases = {{Gait::kEqual, 20s}};
  scenario.rough = true;  // Its ring may fill.
  scenario.adapt = [](Program& program) {
    program.parts[0] = {.step_time = 200ms,
                        .ends_at = 20s,
                        .ring_rows = 30,
                        .values = {},
                        .windows = Windows::kSteps};
  };
  NamedRun run(0, scenario);
  run.world.run_until(3s);
  run.deployment.agents[0]->pause(20s);
  check_trace(run.deployment.finish_run(23s), run.scenario, run.deployment.application,
              {.ended_at = 23s});
  const query::Trace trace = run.trace();
  ASSERT_FALSE(trace.windows().back().saved());
  EXPECT_LT(Time(trace.elapsed_ns()), 15s);
  EXPECT_NEAR(trace.length_ns() / 1e9, 20, 0.5);
}

TEST(Outage, ThatNeverEndsIsMarkedInFewRecords) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.step_time = 20ms;
  scenario.phases = {{Gait::kEqual, 200s}};
  scenario.adapt = [](Program& program) { program.stays[1] = {Stay::End::kLost, 2s}; };
  NamedRun run(0, scenario);
  EXPECT_GT(run.finish().gap_steps, scenario.ring_rows);
  EXPECT_LT(run.trace().heads().size(), 16);
}

TEST(Outage, FromASlowFirstStepUntilAfterTheEndCostsNoStep) {
  NamedRun run(0, with_slow_first_step(2, [](Program&) {}));
  run.world.run_until(9s);
  run.deployment.agents[1]->pause(1min);
  const TraceCounts counts = run.finish();
  EXPECT_GT(counts.saved_steps, 20);
  EXPECT_EQ(counts.clock_steps + counts.gap_steps, 0);
}

TEST(Outage, InASlowFirstStepCostsNoStepThoughAnotherAgentStops) {
  NamedRun run(0, with_slow_first_step(2, [](Program&) {}));
  run.world.run_until(9s);
  run.deployment.agents[1]->pause(20s);
  run.world.run_until(15s);
  run.deployment.agents[0]->request_stop();
  EXPECT_EQ(run.finish().clock_steps, 0);
}

TEST(Outage, ThatNeverEndsKeepsTheStandbyThroughARestartOfTheAggregators) {
  Scenario scenario = with_slow_first_step(2, [](Program& program) {
    program.stays[1] = {Stay::End::kLost, 20s};
  });
  scenario.phases = {{Gait::kNoSteps, 60s}};
  NamedRun run(0, scenario);
  run.world.run_until(35s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->request_stop();
  EXPECT_GE(run.finish().saved_steps, 13);
}

TEST(Outage, ThatBeginsAfterMinutesWithoutAStepTakesOnlyItsLastTicks) {
  Scenario scenario = with_slow_first_step(2, [](Program& program) {
    for (Part& part : program.parts) {
      part.first_step_seconds = 600;
      part.ring_rows = 20'000;
    }
    program.stays[1] = {Stay::End::kLost, 250s};
  });
  scenario.phases = {{Gait::kNoSteps, 260s}};
  NamedRun run(0, scenario);
  run.finish();
  EXPECT_GE(Time(run.trace().elapsed_ns()) / 1s, 244);
}

TEST(Hang, InAFirstStepCostsTheOthersNoStepThoughTheJobIsKilled) {
  int at_work = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Scenario scenario = with_slow_first_step(4, [](Program& program) {
      program.parts[3].ends_at = 560ms;
      program.parts[3].fate = Fate::kHangs;
    });
    scenario.step_time = 1s;
    scenario.phases = {{Gait::kEqual, 20s}};
    NamedRun run(seed, scenario);
    run.world.run_until(30s);
    const Process& hung = run.deployment.application.processes()[3];
    if (hung.calls.empty() || hung.calls.back().region == kWaitRegion) continue;
    ++at_work;
    run.deployment.application.kill();
    EXPECT_EQ(run.check(run.deployment.salvage()).clock_steps, 0) << seed;
  }
  EXPECT_GT(at_work, 0);
}

TEST(Root, GivesWayIfOneOfTheTwoStoresThatItReachesCannotWrite) {
  Scenario scenario = rows_on_two_hosts(400);
  scenario.settings.block_steps = 8;
  NamedRun run(0, scenario);
  run.world.run_until(10s);
  const auto& stores = run.deployment.stores;
  stores[0]->disk->health = MemoryDisk::Health::kFull;
  run.world.cut(*run.deployment.root(), *stores[1], 1h, false);
  run.world.cut(*stores[1], *run.deployment.root(), 1h, false);
  run.world.run_until(30s);
  EXPECT_GT(run.deployment.run_history.owed().settled_steps, 130);
}

}  // namespace
}  // namespace laggard::sim
