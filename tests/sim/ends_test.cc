// Ranks that finish or die, and hosts that are given back or lost. Each test is a bug that once
// was.
#include <gmock/gmock.h>

#include "query/endings.h"
#include "sim/named_run.h"
#include "sim/violation.h"
#include "store/segment_names.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

constexpr uint64_t kSeeds = 4;

// The three ranks of host 1 end all their steps in 5 s, and the one of host 0 takes 50 s.
Scenario host_far_ahead() {
  Scenario scenario = plain_scenario(4, 2);
  scenario.steps = 250;
  scenario.settings.tile_ranks = 1;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      part.host = &part == &program.parts.front() ? 0 : 1;
      if (part.host == 1) part.step_time = 20ms;
    }
    program.stays[1] = {Stay::End::kGivenBack, 1s};
  };
  return scenario;
}

TEST(GivenBackHost, KeepsItsRowsThroughOutagesOfTwoStores) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    NamedRun run(seed, host_far_ahead());
    ASSERT_TRUE(run.run_until_gone(1));
    for (Time at = 15s; at < 46s; at += 9s) {
      run.world.run_until(at);
      for (const uint32_t store : {0, 1}) run.deployment.stores[store]->pause(6s);
    }
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps) << seed;
  }
}

TEST(GivenBackHost, KeepsItsRowsThroughTheFailureOfALeaf) {
  for (const uint32_t victim : {0, 1}) {
    NamedRun run(victim, host_far_ahead());
    ASSERT_TRUE(run.run_until_gone(1));
    run.deployment.aggregators[victim]->crash(1h);
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps) << victim;
  }
}

TEST(GivenBackHost, KeepsItsRowsThoughNoAggregatorRunsWhenItGoes) {
  NamedRun run(0, host_far_ahead());
  run.world.run_until(4s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(30s);
  ASSERT_TRUE(run.run_until_gone(1));
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

// Serving a segment on each beat once looked like a pause of the root, which then never gave up.
TEST(GivenBackHost, KeepsNoRootFromGivingUpOnALostOne) {
  Scenario scenario = plain_scenario(4, 2);
  scenario.steps = 50;
  scenario.aggregators = 1;
  scenario.settings.deadline_seconds = 5;
  scenario.adapt = [](Program& program) {
    program.stays[0] = {Stay::End::kGivenBack, 1s};
    program.stays[1] = {Stay::End::kLost, 8s};
  };
  NamedRun run(0, scenario);
  run.world.run_until(30s);
  EXPECT_TRUE(run.trace().ended());
}

// The deployment checks the rule of custody when the agent exits.
TEST(GivenBackHost, KeepsItsRowsThoughItsAgentIsPausedOrItsDiskSlowWhileTheStoresAreOut) {
  for (const bool is_paused : {false, true}) {
    NamedRun run(0, host_far_ahead());
    run.world.run_until(4s);
    for (Machine* store : run.deployment.stores) store->crash(40s);
    run.world.run_until(7s);
    Machine& agent = *run.deployment.agents[1];
    is_paused ? agent.pause(10s) : void(agent.work_takes = 10s);
    ASSERT_TRUE(run.run_until_gone(1));
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps) << is_paused;
  }
}

// The checker fails a run of equal steps that has ticks.
TEST(GivenBackHost, LeavesEqualStepsAloneThoughAnAggregatorFailsAsItGoes) {
  for (Time after = 0ms; after < 2s; after += 250ms) {
    Scenario scenario = plain_scenario(6, 3);
    scenario.phases = {{Gait::kEqual, 20s}};
    scenario.aggregators = 3;
    scenario.settings.tile_ranks = 2;
    scenario.adapt = [](Program& program) {
      for (Part& part : program.parts) part.ends_at = part.host == 2 ? 6s : part.ends_at;
      program.stays[2].end = Stay::End::kGivenBack;
    };
    NamedRun run(0, scenario);
    run.world.run_until(6s + after);
    for (const uint32_t index : {1, 2}) run.deployment.aggregators[index]->pause(10s);
    EXPECT_EQ(run.finish().gap_steps, 0) << after / 1ms;
  }
}

// The checker requires each finished rank's windows and tail to add up to its life.
TEST(Tail, IsKeptHoweverShort) {
  for (const Time tail : {3ms, 80ms, 600ms}) {
    Scenario scenario = plain_scenario(2, 1);
    scenario.phases = {{Gait::kEqual, 3s}, {Gait::kHang, 3s + tail}};
    scenario.step_time = 1ms;
    scenario.adapt = [](Program& program) {
      for (Part& part : program.parts) part.ends_with_a_call = part.adds = false;
    };
    const TraceCounts counts = NamedRun(0, scenario).finish();
    EXPECT_EQ(counts.gap_steps, 0);
    EXPECT_EQ(counts.clock_steps, 0);
  }
}

// The ranks' steps of 1 ms lie across the ticks of a clock that they learn only after their ends.
TEST(Finish, JustPastATicksEndLeavesNoEmptyRowInTheNext) {
  for (Time first = 1500ms; first < 1660ms; first += 10ms) {
    Scenario scenario = plain_scenario(10, 1);
    scenario.phases = {{Gait::kTooFast, 2s}};
    scenario.ring_rows = 400;
    scenario.adapt = [first](Program& program) {
      for (Time at = first; Part & part : program.parts) {
        part.ends_at = std::exchange(at, at + 1ms);
        part.windows = Windows::kClock;
      }
    };
    NamedRun run(0, scenario);
    run.deployment.application.hosts()[0].clock.calendar_ahead += 50ms;
    run.deployment.agents[0]->crash(3s);
    run.world.run_until(3s);
    run.world.label_log("trace");
    EXPECT_GT(check_trace(run.deployment.finish_run(), run.scenario, run.deployment.application,
                          {.run_clock_jumped_at = 0s})
                  .clock_steps,
              0);
  }
}

TEST(Death, IsDatedRightThoughAHostsCalendarIsWrong) {
  for (const Time error : {-45min, 45min}) {
    for (const bool is_salvaged : {false, true}) {
      Scenario scenario = plain_scenario(2, 2);
      scenario.steps = 100;
      scenario.adapt = [](Program& program) {
        program.parts[1].steps = 50;
        program.parts[1].fate = Fate::kDies;
        program.stays[1].end = Stay::End::kGivenBack;
      };
      NamedRun run(0, scenario);
      run.deployment.application.hosts()[1].clock.calendar_ahead += error;
      run.world.run_until(5s);
      if (is_salvaged) std::ranges::for_each(run.deployment.aggregators, &Machine::remove);
      run.world.run_until(25s);
      const std::string log = is_salvaged ? run.deployment.salvage() : run.deployment.finish_run();
      run.check(log);
      const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(log)));
      EXPECT_THAT(query::deaths_text(trace), testing::HasSubstr(" at 0:10."));
    }
  }
}

// Beside four servers, 25 ranks set up for 100 steps, and one of them finishes after 50. Then half
// of the others turn to other work.
TEST(Groups, StillFormAfterARankHasFinished) {
  constexpr uint32_t kFinisher = 24;
  Scenario scenario = plain_scenario(29, 1);
  scenario.steps = 500;
  scenario.adapt = [](Program& program) {
    for (uint32_t rank = 0; rank < program.parts.size(); ++rank) {
      program.parts[rank].values = [rank](uint64_t step) {
        Values ns{};
        ns[rank > kFinisher ? 3 : rank >= 12 && step >= 100 ? 2 : 0] = 4'000'000 + 1'000 * rank;
        return ns;
      };
    }
    program.parts[kFinisher].steps = 50;
  };
  NamedRun run(0, scenario);
  run.finish();
  const query::Trace trace = run.trace();
  EXPECT_EQ(trace.group_of(0), trace.group_of(11));
  EXPECT_EQ(trace.group_of(12), trace.group_of(23));
  EXPECT_NE(trace.group_of(0), trace.group_of(12));
}

TEST(Death, OfAWorkerCostsOnlyTheStepThatItCutsShort) {
  Scenario scenario = plain_scenario(8, 2);
  scenario.steps = 200;
  scenario.adapt = [](Program& program) {
    for (const uint32_t rank : {2, 7}) {
      program.parts[rank].steps = 10 * rank;
      program.parts[rank].fate = Fate::kDies;
    }
  };
  EXPECT_EQ(NamedRun(0, scenario).finish().saved_steps, 198);
}

TEST(Death, ExcusesNoStepButTheOneThatItCutsShort) {
  Scenario scenario = plain_scenario(3, 1);
  scenario.phases = {{Gait::kEqual, 10s}};
  scenario.adapt = [](Program& program) {
    for (const uint32_t rank : {1, 2}) {
      program.parts[rank].steps = 9 + rank;
      program.parts[rank].fate = Fate::kDies;
    }
  };
  NamedRun run(0, scenario);
  const std::string trace = run.deployment.finish_run();
  EXPECT_EQ(run.check(trace).gap_steps, 2);
  // Had both died in step 10, the gap would be a step too long.
  run.deployment.application.processes()[2].steps.pop_back();
  EXPECT_THAT([&] { (void)run.check(trace); },
              testing::ThrowsMessage<Violation>(
                  testing::HasSubstr("step 11 is lost to a death that did not cut it short")));
}

// The pace allows only windows of hundreds of steps.
Scenario in_wide_windows(uint64_t steps, const std::function<void(Program&)>& adapt) {
  Scenario scenario = plain_scenario(16, 4);
  scenario.steps = steps;
  scenario.step_time = 100ms;
  scenario.short_of_budget = true;
  scenario.settings.budget_bytes = 35'000'000;
  scenario.settings.expected_steps = 17'000'000;
  scenario.adapt = adapt;
  return scenario;
}

// Every step that is unsaved at that time, up to `end`, must be a window by itself.
void expect_single_steps_from(Time time, uint64_t end, NamedRun& run) {
  run.world.run_until(time);
  const uint64_t saved = run.trace().steps();
  ASSERT_LT(saved, end);
  ASSERT_GT(run.trace().windows().back().steps.count, kBlockSteps);
  run.world.run_until(time + 1min);
  run.deployment.application.kill();
  run.finish();
  EXPECT_EQ(run.trace().windows({saved, end - saved}).size(), end - saved);
}

// Host 1's ranks die 2 s before the others.
TEST(Death, OfAWholeJobKeepsItsLastStepsSinglyAndSaysWhoDiedFirst) {
  NamedRun run(0, in_wide_windows(1400, [](Program& program) {
                 for (Part& part : program.parts) {
                   part.fate = Fate::kDies;
                   if (part.host == 1) part.steps = 1380;
                 }
               }));
  run.world.run_until(137s);
  const uint64_t saved = run.trace().steps();
  ASSERT_LT(saved, 1300);
  ASSERT_GT(run.trace().windows().back().steps.count, 2 * kBlockSteps);
  EXPECT_EQ(run.finish().gap_steps, 1);

  const query::Trace trace = run.trace();
  EXPECT_EQ(trace.windows({saved, 1400 - saved}).size(), 1400 - saved);
  EXPECT_THAT(
      query::deaths_text(trace),
      testing::MatchesRegex("ranks? [-,4-7]+ died first, .*; ranks 0-3,8-15 died later, .*"));
}

TEST(LastMoments, BeforeAHangAreSavedSinglyThoughNobodyHasDied) {
  NamedRun run(0, in_wide_windows(1400, [](Program& program) {
                 for (Part& part : program.parts) part.fate = Fate::kHangs;
               }));
  expect_single_steps_from(139s, 1400, run);
}

TEST(LastMoments, BeforeADeathAreSavedSinglyThoughTheOthersFillTheirBlock) {
  NamedRun run(0, in_wide_windows(5000, [](Program& program) {
                 for (Part& part : program.parts) part.ring_rows = 1000;
                 program.parts[5].steps = 1380;
                 program.parts[5].fate = Fate::kDies;
               }));
  expect_single_steps_from(138s, 1380, run);
}

// An outage of the only aggregator has made the ticks long.
TEST(Death, OfRanksSecondsApartLosesNoTick) {
  Scenario scenario = scenario_in_ticks(2, 1, 16s, [](Program& program) {
    for (Part& part : program.parts) part.fate = Fate::kDies;
    program.parts[0].ends_at = 14s;
  });
  scenario.aggregators = 1;
  scenario.ring_rows = 64;
  NamedRun run(0, scenario);
  run.world.run_until(2s);
  run.deployment.aggregators[0]->crash(14s);
  EXPECT_EQ(run.finish().gap_steps, 0);
  EXPECT_GT(Time(run.trace().elapsed_ns()), 15s);
}

// The budget's pace allows only windows of 98 s or more. One rank dies 2 s before the others.
TEST(Death, OfAJobWithWideWindowsKeepsItsLastStepsSinglyAndSaysWhoWentFirst) {
  constexpr uint32_t kFirst = 777;
  Scenario scenario = plain_scenario(2048, 8);
  scenario.step_time = 1s;
  scenario.steps = 600;
  scenario.ring_rows = 1024;
  scenario.noisy_waits = scenario.short_of_budget = true;
  scenario.settings.budget_bytes = 500'000;
  scenario.settings.expected_steps = 43'200;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      part.first_entered = {};
      part.starts_at = 0s;
      part.fate = Fate::kDies;
    }
    program.parts[kFirst].steps -= 2;
  };
  NamedRun run(0, scenario);
  run.world.run_until(597s);
  const uint64_t saved = run.trace().steps();
  ASSERT_GT(saved, 0);
  EXPECT_GE(run.trace().windows().back().steps.count, 98);
  ASSERT_LT(saved, 590);
  EXPECT_EQ(run.finish().gap_steps, 1);

  const query::Trace trace = run.trace();
  for (const query::Window& window : trace.windows({saved, trace.steps() - saved}))
    EXPECT_EQ(window.steps.count, 1) << window.steps.first;
  const std::vector<Death>& deaths = trace.endings().deaths;
  ASSERT_EQ(deaths.size(), 2);
  EXPECT_THAT(deaths[0].ranks, testing::ElementsAre(RankRange{kFirst, 1}));
  EXPECT_LT(deaths[0].latest_ns.value_or(INT64_MAX), deaths[1].earliest_ns);
}

// Above 1,024 ranks, agents once sent rows only every 10 s. The checker allows 3 s.
TEST(LostHost, OfALargeRunTakesThreeSecondsAtMost) {
  for (Time at = 20s; at < 31s; at += 2500ms) {
    Scenario scenario = plain_scenario(1040, 2);
    scenario.step_time = 1s;
    scenario.steps = 50;
    scenario.adapt = [at](Program& program) { program.stays[1] = {Stay::End::kLost, at}; };
    EXPECT_GE(NamedRun(0, scenario).finish().saved_steps, (at - 3s - kAllStarted) / 1s) << at / 1ms;
  }
}

// Rank 1 ends its steps while the stores are out and its ring is full, and its life half a second
// later. Rank 0 goes on.
Endings endings_after_a_full_ring(Fate fate) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.phases = {{Gait::kEqual, 14s}, {Gait::kHang, 15s}, {Gait::kEqual, 30s}};
  scenario.rough = true;  // No other may fill a ring.
  scenario.adapt = [fate](Program& program) {
    for (Part& part : program.parts)
      part = {.host = part.host,
              .step_time = 200ms,
              .ends_at = 30s,
              .ring_rows = 4096,
              .values = {},
              .ends_with_a_call = false};
    program.parts[1].ring_rows = 40;
    program.parts[1].ends_at = 14500ms;
    program.parts[1].fate = fate;
  };
  NamedRun run(0, scenario);
  run.world.run_until(2s);
  for (Machine* store : run.deployment.stores) store->crash(16s);
  run.world.run_until(14100ms);
  for (Process& process : run.deployment.application.processes()) process.end_step();
  const TraceCounts counts = run.finish();
  EXPECT_EQ(counts.clock_steps, 0);
  EXPECT_TRUE(run.deployment.application.processes()[1].steps.back().dropped);
  return run.trace().endings();
}

TEST(Tail, IsKeptThoughTheRingHadNoRoomForTheLastStep) {
  for (const Fate fate : {Fate::kFinishes, Fate::kDies})
    EXPECT_THAT(endings_after_a_full_ring(fate).lost_tails, testing::IsEmpty());
}

// Host 1's steps are saved and its end is in the roll, but its tail is only in a segment. The other
// host ends while no aggregator runs, so a new one could end the run before it has read that.
TEST(Tail, IsKeptThoughANewLeafLearnsOfTheEndFromTheRollFirst) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scenario scenario = plain_scenario(2, 2);
    scenario.phases = {{Gait::kEqual, 3s}, {Gait::kHang, 20s}};
    scenario.adapt = [](Program& program) {
      for (Part& part : program.parts) {
        part.windows = Windows::kSteps;
        part.ends_with_a_call = false;
        part.ends_at = part.host == 1 ? 5s : 20s;
      }
      program.stays[1] = {Stay::End::kGivenBack, 5s};
    };
    NamedRun run(seed, scenario);
    run.world.run_until(4s);
    for (Process& process : run.deployment.application.processes()) process.end_step();
    run.world.run_until(19s);
    for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(2s);
    run.world.tamper = [&](net::Service service, net::Bytes& message) {
      if (run.world.now() < 23500ms && store::parse_segment_message(service, *message))
        message = std::make_shared<std::string>();
    };
    run.finish();
    EXPECT_THAT(run.trace().endings().lost_tails, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace laggard::sim
