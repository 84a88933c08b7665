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
  // Of each rank, to its leaf and to the heir, on the run's clock.
  std::map<std::pair<uint32_t, bool>, int64_t> sent_until_ns;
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
      int64_t& until_ns = sent_until_ns[{batch.rank(), message->rows().is_spare()}];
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
    // The program begins it up to 60 ms late, and 64 fast steps in a row are the least that count.
    int bursts = 0;
    for (uint64_t seed = 0; seed < 6; ++seed) {
      NamedRun run(seed, scenario);
      run.world.run_until(2s);
      run.deployment.agents[0]->pause(60s);
      run.world.run_until(3s);
      const auto& steps = run.deployment.application.processes()[0].steps;
      const size_t before = steps.size();
      run.world.run_until(3s + burst);
      if (steps.size() - before <= 64) continue;
      ++bursts;
      EXPECT_EQ(run.finish().gap_steps, 0) << burst / 1ms << " ms, seed " << seed;
    }
    EXPECT_GT(bursts, 0) << burst / 1ms;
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

// All that the first root said came half a second late, and it dies before the agent hears anyone.
TEST(Ticks, FitTheRunsClockThoughItOutlivedItsStarterOnlyInLateMessages) {
  Scenario scenario = scenario_in_ticks(2, 1, 60s, [](Program&) {});
  scenario.calendars_agree = true;
  scenario.ring_rows = 400;
  NamedRun run(0, scenario);
  Machine& first = *run.deployment.aggregators[0];
  first.link_delay = 500ms;
  run.world.is_severed = [&](const Machine&, const Machine& to) {
    return &to == run.deployment.agents[0] && run.world.now() < 25s;
  };
  run.deployment.aggregators[1]->crash(8s);
  run.world.run_until(12s);
  first.link_delay = 0s;
  first.crash(1s);
  EXPECT_EQ(run.finish().gap_steps, 0);
}

// As above, but the messages that the starter hears first after its restart are older still.
TEST(Ticks, FitTheRunsClockThoughItsStarterFirstHearsAVeryOldReading) {
  Scenario scenario = scenario_in_ticks(2, 1, 80s, [](Program&) {});
  scenario.ring_rows = 400;
  NamedRun run(0, scenario);
  Machine &first = *run.deployment.aggregators[0], &second = *run.deployment.aggregators[1];
  first.link_delay = 500ms;
  run.world.is_severed = [&](const Machine&, const Machine& to) {
    return &to == run.deployment.agents[0] && run.world.now() < 45s;
  };
  second.crash(8s);
  run.world.run_until(12s);
  second.link_delay = 18s;
  run.world.run_until(29s);
  first.link_delay = 0s;
  first.crash(1s);
  run.world.run_until(32s);
  second.link_delay = 0s;
  EXPECT_EQ(run.finish().gap_steps, 0);
}

// The agent's only reading waits in its socket for over 20 s, while all aggregators lose the clock.
TEST(Ticks, FitTheRunsClockThoughOnlyAPausedAgentRemembersIt) {
  Scenario scenario = scenario_in_ticks(2, 1, 80s, [](Program&) {});
  scenario.ring_rows = 400;
  NamedRun run(0, scenario);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->link_delay = 300ms;
  bool has_started = false;
  run.world.on_send = [&, overhear = run.world.on_send](net::Service service,
                                                        const std::string& bytes) {
    if (overhear) overhear(service, bytes);
    const auto message = tree::open_message(service, bytes, run.deployment.cluster.run);
    has_started |= message && message->run_clock_ns() > kRunClockOriginNs;
  };
  ASSERT_TRUE(run.world.run_until(20s, [&] { return has_started; }));
  run.deployment.agents[0]->pause(24s);
  run.world.run_until(run.world.now() + 2s);
  for (Machine* aggregator : run.deployment.aggregators) {
    aggregator->link_delay = 0s;
    aggregator->crash(18s);
  }
  EXPECT_EQ(run.finish().gap_steps, 0);
}

// Rank 1's only step is given up while host 0 is silent, and ticks are possible once it has gone.
TEST(Ticks, AfterAGapBeginAfterTheEndOfARankThatHadNone) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.phases = {{Gait::kNoSteps, 60s}};
  scenario.settings.deadline_seconds = 5;
  scenario.settings.waits_while_rings_last = false;
  scenario.rough = true;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      part.starts_at = 0s;
      part.windows = Windows::kClock;
    }
    program.parts[1].windows = Windows::kSteps;
    program.parts[1].ends_at = 12s;
    program.stays[1].end = Stay::End::kGivenBack;
  };
  NamedRun run(0, scenario);
  run.world.run_until(24s);
  run.deployment.agents[0]->pause(26s);
  run.world.run_until(45s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(1s);
  const std::string log = run.deployment.finish_run();
  EXPECT_GT(
      check_trace(log, run.scenario, run.deployment.application, {.ended_at = 50s}).clock_steps, 0);
}

// Rank 2 marks no step, so it departs at the first. Steps are saved, the next ones are a gap, and
// ticks are possible once rank 1 has gone, which keeps its steps.
TEST(Ticks, AfterAGapBeginAfterTheEndOfARankThatDepartedBeforeIt) {
  Scenario scenario = plain_scenario(3, 3);
  scenario.phases = {{Gait::kTooFast, 16s}, {Gait::kEqual, 120s}};
  scenario.step_time = 20ms;
  scenario.ring_rows = 400;
  scenario.rough = true;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      part.starts_at = 0s;
      part.ring_rows = 400;
      part.windows = Windows::kAuto;
      part.marks_steps = true;
    }
    program.parts[0].windows = Windows::kClock;
    program.parts[1].windows = Windows::kSteps;
    program.parts[1].ends_at = 5s;
    program.stays[1].end = Stay::End::kGivenBack;
    program.parts[2].ends_at = 60s;
    program.parts[2].fate = Fate::kDies;
    program.parts[2].marks_steps = false;
  };
  NamedRun run(0, scenario);
  run.world.run_until(500ms);
  for (Machine* agent : run.deployment.agents) agent->pause(61s);
  ASSERT_TRUE(run.world.run_until(
      90s, [&] { return run.deployment.run_history.owed().settled_steps > 6000; }));
  run.deployment.agents[0]->pause(15s);
  const std::string log = run.deployment.finish_run();
  ASSERT_GT(
      check_trace(log, run.scenario, run.deployment.application, {.ended_at = 80s}).clock_steps, 0);
  const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(log)));
  const auto first_ticks = std::ranges::find_if(trace.windows(), [](const query::Window& window) {
    return window.saved() && window.steps.first > 6000;
  });
  ASSERT_NE(first_ticks, trace.windows().end());
  const auto times = trace.times(*first_ticks)[0];
  EXPECT_GE(Time(times.end_ns - times.wall_ns) / 1s, 59);
}

// After each change of the plan, the root hears the rank that wants ticks before the other.
TEST(Ticks, AreNotTriedAgainAndAgainWhileARankKeepsItsSteps) {
  for (const uint32_t keeper : {0, 1}) {
    Scenario scenario = plain_scenario(2, 2);
    scenario.phases = {{Gait::kEqual, 60s}};
    scenario.settings.tile_ranks = 1;
    scenario.adapt = [keeper](Program& program) {
      program.parts[keeper].windows = Windows::kSteps;
      program.parts[1 - keeper].windows = Windows::kClock;
    };
    NamedRun run(0, scenario);
    run.deployment.agents[keeper]->link_delay = 700ms;
    run.world.run_until(50s);
    EXPECT_GE(run.deployment.run_history.owed().settled_steps, 128) << keeper;
    EXPECT_EQ(run.finish().gap_steps, 0);
  }
}

// Rank 1 hangs, and dies while its agent stands still.
TEST(Ticks, ThatAnUnseenDeathMayHaveCutAreAGap) {
  Scenario scenario = scenario_in_ticks(2, 2, 40s, [](Program& program) {
    program.parts[1].ends_at = 20s;
    program.parts[1].fate = Fate::kDies;
  });
  scenario.phases = {{Gait::kNoSteps, 2s}, {Gait::kHang, 22s}, {Gait::kNoSteps, 40s}};
  scenario.deaths_are_timed = false;
  NamedRun run(0, scenario);
  run.world.run_until(8s);
  run.deployment.agents[1]->pause(13s);
  EXPECT_GT(run.finish().gap_steps, 0);
  const query::Trace trace = run.trace();
  for (const query::Window& window : trace.windows()) {
    if (!window.saved()) continue;
    const Time end(trace.times(window)[0].end_ns);
    EXPECT_TRUE(end < 9s || end > 20s) << end / 1ms;
  }
  EXPECT_TRUE(trace.windows().back().saved());
}

// Host 1 and an aggregator beside it hear the run's clock seconds late, and cannot answer at first.
TEST(Ticks, AreNotPlacedByAReadingThatAnAggregatorGotLate) {
  NamedRun run(0, scenario_in_ticks(2, 2, 20s, [](Program&) {}));
  const auto is_inside = [&](const Machine& machine) {
    return &machine == run.deployment.agents[1] || &machine == run.deployment.aggregators[1];
  };
  run.world.is_severed = [&](const Machine& from, const Machine& to) {
    return is_inside(from) != is_inside(to) && run.world.now() < 8s;
  };
  std::optional<Delivery> late;
  run.world.on_delivery = [&](const Delivery& delivery) {
    const auto message =
        tree::open_message(delivery.service, *delivery.message, run.deployment.cluster.run);
    if (!late && message && message->run_clock_ns() > kRunClockOriginNs &&
        message->plan().ranks() != 0)
      late = delivery;
  };
  run.world.run_until(5s);
  ASSERT_TRUE(late);
  late->machine = run.deployment.aggregators[1]->id();
  run.world.deliver(*late);
  EXPECT_EQ(run.finish().gap_steps, 0);
}

}  // namespace
}  // namespace laggard::sim
