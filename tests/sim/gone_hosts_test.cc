// A host that is lost costs only what it had not sent, once it is proven gone. Silence proves
// nothing.
#include <gmock/gmock.h>

#include "model/invariant.h"
#include "query/whereabouts.h"
#include "sim/named_run.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

constexpr Time kLostAt = 20s;
constexpr uint64_t kSteps = 600;
constexpr uint64_t kStepsASecond = 5;

// Two minutes of steps, in which host 1 is lost.
Scenario losing_a_host(const Stay& stay = {Stay::End::kLost, kLostAt}) {
  Scenario scenario = plain_scenario(6, 3);
  scenario.steps = kSteps;
  scenario.adapt = [stay](Program& program) { program.stays[1] = stay; };
  return scenario;
}

// From here on the checkers know that there is a proof, which the test gives in its own way.
void expect_proof(NamedRun& run) {
  run.deployment.application.hosts()[1].stay.is_declared_after = run.world.now() - kLostAt;
}

void restart_aggregators(NamedRun& run) {
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(1s);
}

TEST(GoneHost, CostsTheStepsUntilItBootedAgain) {
  NamedRun run(0, losing_a_host({Stay::End::kLost, kLostAt, /*boots_after=*/30s}));
  const TraceCounts counts = run.finish();
  EXPECT_THAT(counts.gap_steps,
              testing::AllOf(testing::Ge(30 * kStepsASecond), testing::Le(33 * kStepsASecond)));
  EXPECT_EQ(counts.saved_steps + counts.gap_steps, kSteps);
  EXPECT_EQ(run.trace().end()->how(), format::End::STATUS_UNKNOWN);
}

TEST(GoneHost, CostsOnlyItsLastSecondsIfItWentAsItFellSilent) {
  for (const Time said_at : {kLostAt + 1s, kLostAt + 60s, kLostAt + 150s}) {
    for (const bool leaves_forget : {false, true}) {
      NamedRun run(1, losing_a_host());
      run.world.run_until(said_at);
      if (leaves_forget) restart_aggregators(run);
      if (leaves_forget && said_at < kLostAt + 10s) continue;  // No record has its last word yet.
      expect_proof(run);
      run.deployment.declare_gone(1, /*ago=*/std::nullopt);
      EXPECT_LE(run.finish().gap_steps, 3 * kStepsASecond) << said_at / 1s << leaves_forget;
    }
  }
}

TEST(GoneHost, CostsAllThatItMayHaveRecordedWhileItWasCutOff) {
  NamedRun run(2, losing_a_host({Stay::End::kLost, kLostAt + 30s, /*boots_after=*/1s}));
  run.world.run_until(kLostAt);
  run.deployment.agents[1]->pause(1h);
  // That pause is a fault, and the checker requires that no saved step lacks a recorded row.
  const TraceCounts counts = check_trace(run.deployment.finish_run(), run.scenario,
                                         run.deployment.application, {.ended_at = kLostAt + 30s});
  EXPECT_LE(counts.gap_steps, 34 * kStepsASecond);
}

// Its ranks are in a long step, and all before it are saved. So no record follows its last word.
TEST(GoneHost, IsKnownToNewLeavesThoughItLeftNoUnsavedRow) {
  Scenario scenario = plain_scenario(6, 3);
  scenario.steps = kSteps;
  scenario.settings.block_steps = 1;
  scenario.adapt = [](Program& program) {
    program.stays[1] = {Stay::End::kLost, kLostAt, /*boots_after=*/30s};
  };
  NamedRun run(8, scenario);
  run.world.run_until(kLostAt + 10s);
  const uint64_t saved = run.trace().steps();
  restart_aggregators(run);
  const TraceCounts counts = run.finish();
  EXPECT_EQ(run.trace().windows()[saved].gap->cause, format::Gap::HOST_LOST);
  EXPECT_LE(counts.gap_steps, 34 * kStepsASecond);
}

// Nothing can count the steps of a host that is not heard, but its time is known.
TEST(GoneHost, DepartsAtAStepThatIsMarkedAsReckonedButAtATickThatIsNot) {
  const Stay stay{Stay::End::kLost, kLostAt, /*boots_after=*/5s};
  NamedRun in_steps(9, losing_a_host(stay));
  in_steps.finish();
  const query::Trace trace = in_steps.trace();
  EXPECT_TRUE(trace.departures().front().is_reckoned);
  EXPECT_THAT(query::departure_text(trace, trace.departures().front()),
              testing::HasSubstr("reckoned"));
  EXPECT_EQ(std::ranges::count(trace.departures(), true, &Departure::is_reckoned), 1);

  NamedRun in_ticks(
      9, scenario_in_ticks(6, 3, 1min, [&](Program& program) { program.stays[1] = stay; }));
  in_ticks.finish();
  const query::Trace ticks = in_ticks.trace();
  EXPECT_EQ(ticks.departures().front().how, ProcessState::kEnded);
  EXPECT_FALSE(ticks.departures().front().is_reckoned);
}

TEST(GoneHost, IsNotProvenByANamesakeThatWasUpWhileItSpoke) {
  NamedRun run(3, losing_a_host());
  run.world.run_until(kLostAt + 5s);
  run.deployment.start_agent_without_rings(1, /*booted_at=*/kLostAt - 10s);
  EXPECT_LE(run.finish().saved_steps, kLostAt / 1s * kStepsASecond);
  EXPECT_TRUE(run.trace().presence().all_stay() || run.trace().presence().has(2, kSteps - 1));
}

TEST(GoneHost, IsNotTakenForGoneWhileItSpeaks) {
  NamedRun run(4, losing_a_host({}));
  run.world.run_until(kLostAt);
  run.deployment.declare_gone(1, /*ago=*/0s);
  EXPECT_EQ(run.finish().saved_steps, kSteps);
}

TEST(GoneHost, ThatWasOnlyPausedCannotDisturbTheOthers) {
  NamedRun run(5, losing_a_host({}));
  run.world.run_until(kLostAt);
  run.deployment.agents[1]->pause(50s);
  run.deployment.declare_gone(1, /*ago=*/std::nullopt);
  run.deployment.finish_run();
  const query::Trace trace = run.trace();
  EXPECT_EQ(broken_invariants.exchange(0), 0);
  EXPECT_EQ(trace.steps(), kSteps);
  EXPECT_TRUE(trace.windows().back().saved());
  EXPECT_FALSE(trace.presence().has(2, kSteps - 1));
}

TEST(GoneHost, CostsOnlyTheTicksUntilItBootedAgain) {
  NamedRun run(6, scenario_in_ticks(6, 3, 2min, [](Program& program) {
                 program.stays[1] = {Stay::End::kLost, kLostAt, /*boots_after=*/10s};
               }));
  run.finish();
  const query::Trace trace = run.trace();
  Time saved{};
  for (const query::Window& window : trace.windows()) {
    if (window.saved()) saved += Time(trace.times(window)[0].wall_ns);
  }
  EXPECT_GE(saved / 1ms, (2min - 10s - 5s) / 1ms);
}

// As when they wait for it in a collective, and go on once their library has given it up.
TEST(GoneHost, CostsNoStepAfterOneInWhichAllOthersWaitedForIt) {
  Scenario scenario = plain_scenario(6, 3);
  scenario.phases = {{Gait::kEqual, kLostAt}, {Gait::kHang, kLostAt + 60s}, {Gait::kEqual, 2min}};
  scenario.adapt = [](Program& program) {
    program.stays[1] = {Stay::End::kLost, kLostAt, /*boots_after=*/50s};
  };
  NamedRun run(7, scenario);
  EXPECT_LE(run.finish().gap_steps, 2 * kStepsASecond);
}

}  // namespace
}  // namespace laggard::sim
