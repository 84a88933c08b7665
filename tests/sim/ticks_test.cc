// Ticks of different lengths and phases, and hangs. Each test is a bug that once was. The checker
// requires that all ranks end each tick together, and that their ticks add up to their lives.
#include "sim/named_run.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

// Host 0's agent is away, so its rank's ticks double. Meanwhile host 1 goes with short ticks.
TEST(Ticks, DISABLED_OfAGivenBackHostAddUpToTheLongerOnesOfAnother) {
  NamedRun run(0, scenario_in_ticks(2, 2, 36s, [](Program& program) {
                 program.parts[0].ring_rows = 400;
                 program.parts[1].ends_at = 22s;
                 program.stays[1] = {Stay::End::kGivenBack, 1s};
               }));
  run.world.run_until(11s);
  run.deployment.agents[0]->pause(21s);
  EXPECT_EQ(run.finish().gap_steps, 0);
}

// Rank 0's ticks double at an age of 10.24 s, and rank 1 is 2 s younger.
TEST(Ticks, DISABLED_ThatDoubleAsAnotherHostIsGivenBackMakeNoGap) {
  for (Time at = 10s; at < 12s; at += 100ms) {
    NamedRun run(0, scenario_in_ticks(2, 2, 15s, [at](Program& program) {
                   program.parts[1].starts_at = 2s;
                   program.parts[1].ends_at = at;
                   program.stays[1].end = Stay::End::kGivenBack;
                 }));
    EXPECT_EQ(run.finish().gap_steps, 0) << at / 1ms;
  }
}

TEST(Ticks, OfAHostWhoseAgentStartsLateEndWithTheOthers) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Scenario scenario = scenario_in_ticks(2, 2, 27s, [](Program&) {});
    scenario.ring_rows = 400;
    NamedRun run(seed, scenario);
    run.deployment.agents[1]->crash(25s);
    EXPECT_EQ(run.finish().gap_steps, 0) << seed;
  }
}

TEST(Ticks, DISABLED_HaveNoGapWhereAProcessIsStoppedInsideAnAdd) {
  Scenario scenario = scenario_in_ticks(1, 1, 30s, [](Program&) {});
  scenario.phases = {{Gait::kNoSteps, 2s}, {Gait::kHang, 26s}, {Gait::kNoSteps, 30s}};
  NamedRun run(0, scenario);
  for (const Time at : {2s, 10s, 18s}) {
    run.world.run_until(at + 100ms);
    run.deployment.application.processes()[0].add(1'000'000, [&] { run.world.run_until(at + 7s); });
  }
  EXPECT_EQ(run.finish().gap_steps, 0);
}

}  // namespace
}  // namespace laggard::sim
