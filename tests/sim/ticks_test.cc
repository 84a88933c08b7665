// Ticks of different lengths and phases, and hangs. Each test is a bug that once was. The checker
// requires that all ranks end each tick together, and that their ticks add up to their lives.
#include <map>
#include <set>

#include "sim/named_run.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

// Host 0's agent is away, so its rank's ticks double. Meanwhile host 1 goes with short ticks.
TEST(Ticks, OfAGivenBackHostAddUpToTheLongerOnesOfAnother) {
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
TEST(Ticks, ThatDoubleAsAnotherHostIsGivenBackMakeNoGap) {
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

TEST(Ticks, HaveNoGapWhereAProcessIsStoppedInsideAnAdd) {
  Scenario scenario = scenario_in_ticks(1, 1, 30s, [](Program&) {});
  scenario.phases = {{Gait::kNoSteps, 2s}, {Gait::kHang, 26s}, {Gait::kNoSteps, 30s}};
  NamedRun run(0, scenario);
  for (const Time at : {2s, 10s, 18s}) {
    run.world.run_until(at + 100ms);
    run.deployment.application.processes()[0].add(1'000'000, [&] { run.world.run_until(at + 7s); });
  }
  EXPECT_EQ(run.finish().gap_steps, 0);
}

TEST(Ticks, ThatLengthenAreNotSentAgain) {
  NamedRun run(0, scenario_in_ticks(4, 1, 30s, [](Program&) {}));
  uint64_t rows = 0;
  std::set<uint32_t> levels;
  // Of each rank, on the run's clock.
  std::map<uint32_t, int64_t> sent_until_ns;
  run.world.on_send = [&, overhear = run.world.on_send](net::Service service,
                                                        const std::string& bytes) {
    overhear(service, bytes);
    const auto message = tree::open_message(service, bytes, run.deployment.cluster.run);
    if (!message || !message->has_rows()) return;
    const Schedule schedule = tree::schedule_of(message->rows().schedule());
    for (const tree::wire::Rows::Batch& batch : message->rows().batches()) {
      if (batch.steps() == 0 || !schedule.by_clock()) continue;
      rows += batch.steps();
      levels.insert(schedule.tick_level);
      int64_t& until_ns = sent_until_ns[batch.rank()];
      EXPECT_GT(schedule.mark_of(batch.first_step() + 1).ns, until_ns) << run.world.now() / 1ms;
      until_ns = schedule.mark_of(batch.first_step() + batch.steps()).ns;
    }
  };
  EXPECT_EQ(run.finish().gap_steps, 0);
  EXPECT_GT(rows, 0);
  EXPECT_GE(levels.size(), 3);
}

// The burst is too short to turn the run to ticks, and slow steps take the last of the room.
TEST(Ticks, SaveTheStepsThatFillARingAfterABurstInAnOutage) {
  for (const Time burst : {100ms, 200ms, 300ms}) {
    Scenario scenario = plain_scenario(2, 1);
    scenario.ring_rows = 400;
    scenario.step_time = 50ms;
    scenario.phases = {{Gait::kEqual, 3s}, {Gait::kTooFast, 3s + burst}, {Gait::kEqual, 70s}};
    NamedRun run(0, scenario);
    run.world.run_until(2s);
    run.deployment.agents[0]->pause(60s);
    EXPECT_EQ(run.finish().gap_steps, 0) << burst / 1ms;
  }
}

TEST(Hang, LeavesANoteAndKeepsTheSteps) {
  for (const Time steps_for : {0s, 4s}) {
    Scenario scenario = plain_scenario(4, 2);
    scenario.phases = {{Gait::kEqual, steps_for},
                       {Gait::kNoSteps, steps_for + 8s},
                       {Gait::kHang, 40s},
                       {Gait::kEqual, 44s}};
    scenario.adapt = [](Program& program) {
      for (Part& part : program.parts) {
        part.first_step_seconds = 120;
        part.adds = false;
      }
    };
    NamedRun run(0, scenario);
    run.world.run_until(steps_for + 8s + 8s);
    const query::Trace hung = run.trace();
    Time noted{};
    for (const Tail& some : hung.hang_note()) noted += Time(some.sum_ns);
    EXPECT_GE(noted / 4, 8s) << steps_for / 1s;
    EXPECT_LE(noted / 4 + Time(hung.elapsed_ns()), run.world.now());

    const TraceCounts counts = run.finish();
    EXPECT_EQ(counts.clock_steps + counts.gap_steps, 0);
    EXPECT_TRUE(run.trace().hang_note().empty());
  }
}

}  // namespace
}  // namespace laggard::sim
