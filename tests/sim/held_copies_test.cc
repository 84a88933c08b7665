// No copy of an unsaved row is dropped. Here a host is lost, and something else happens to the
// aggregators that hold its rows: their tile moves, the schedule changes, or they are killed.
#include <gmock/gmock.h>

#include "sim/copy_watch.h"
#include "sim/named_run.h"
#include "sim/violation.h"
#include "store/segment_names.h"
#include "store/segment_shelf.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

// A beat, and a step or a tick.
constexpr Time kMostLost = 3s;

Scenario losing_host_1(std::vector<Phase> phases, Time at, uint32_t ranks = 2) {
  Scenario scenario = plain_scenario(ranks, 2);
  scenario.phases = std::move(phases);
  scenario.adapt = [at](Program& program) {
    for (Part& part : program.parts) {
      part.windows = Windows::kAuto;
      part.first_step_seconds = 600;
      part.ring_rows = 20'000;
    }
    program.stays[1] = {Stay::End::kLost, at};
  };
  return scenario;
}

int64_t saved_ms(const std::string& log) {
  const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(log)));
  Time saved{};
  for (const query::Window& window : trace.windows()) {
    if (window.saved()) saved += Time(trace.times(window)[0].wall_ns);
  }
  return saved / 1ms;
}

bool has_a_segment(const NamedRun& run) {
  return std::ranges::any_of(run.deployment.stores, [](Machine* store) {
    return !store::list_segments(*store->disk).empty();
  });
}

std::string finished(NamedRun& run) {
  run.finish();
  return run.deployment.run_history.log();
}

std::string killed(NamedRun& run) {
  run.deployment.application.kill();
  std::string log = run.deployment.salvage();
  run.check(log);
  return log;
}

// Aggregator 2 has the second tile, which is host 1's. It is away from 3 s until `back_at`.
struct ReturningAggregator : NamedRun {
  static constexpr Time kLostAt = 12s;

  static Scenario chosen() {
    Scenario scenario = losing_host_1({{Gait::kEqual, 40s}}, kLostAt, 4);
    scenario.aggregators = 5;
    scenario.settings.tile_ranks = 2;
    scenario.step_time = 600ms;
    return scenario;
  }

  explicit ReturningAggregator(Time back_at) : NamedRun(back_at / 1ms, chosen()) {
    world.run_until(3s);
    deployment.aggregators[2]->crash(back_at - world.now());
  }

  const CopyWatch watch{deployment};
};

TEST(HeldCopies, OutlastTheMoveOfTheirTile) {
  for (Time back_at = 11s; back_at < 22s; back_at += 700ms) {
    SCOPED_TRACE(back_at / 1ms);
    ReturningAggregator run(back_at);
    const std::string log = finished(run);
    EXPECT_GE(saved_ms(log), (run.kLostAt - kMostLost) / 1ms);
    run.watch.check(log, back_at);
  }
}

TEST(HeldCopies, AreMissedByTheCheckerIfNobodyPassesThemOn) {
  ReturningAggregator run(13s);
  run.world.tamper = [](net::Service service, net::Bytes& message) {
    if (service == net::Service::kSegments) message = std::make_shared<std::string>();
  };
  const std::string log = finished(run);
  EXPECT_THAT([&] { run.watch.check(log, 13s); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("had copies")));
}

// The rows are steps, the ticks of a standby, or steps and then such ticks.
class SealedCopies : public testing::TestWithParam<std::vector<Phase>> {
 protected:
  static constexpr Time kLostAt = 25s;
  static constexpr Time kSealedAt = kLostAt + 7s;

  NamedRun run{0, losing_host_1(GetParam(), kLostAt)};
};

TEST_P(SealedCopies, OutlastEveryAggregator) {
  run.world.run_until(kSealedAt);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(1s);
  EXPECT_GE(saved_ms(finished(run)), (kLostAt - kMostLost) / 1ms);
}

TEST_P(SealedCopies, AreSalvagedFromAJobThatIsKilled) {
  run.world.run_until(kSealedAt);
  EXPECT_GE(saved_ms(killed(run)), (kLostAt - kMostLost) / 1ms);
}

TEST_P(SealedCopies, AreLeftByAggregatorsThatStopAsTheHostIsLost) {
  run.world.run_until(kLostAt);
  for (Machine* aggregator : run.deployment.aggregators) {
    aggregator->restarts_after_exit = false;
    aggregator->request_stop();
  }
  run.world.run_until(kLostAt + 10s);
  EXPECT_GE(saved_ms(killed(run)), (kLostAt - kMostLost) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(HeldCopies, SealedCopies,
                         testing::Values(std::vector<Phase>{{Gait::kEqual, 50s}},
                                         std::vector<Phase>{{Gait::kNoSteps, 50s}},
                                         std::vector<Phase>{{Gait::kEqual, 5s},
                                                            {Gait::kNoSteps, 50s}}));

TEST(HeldCopies, GoFromTheStoresOnceTheirHostIsBack) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 400;
  NamedRun run(0, scenario);
  const auto is_on_a_store = [&] { return has_a_segment(run); };
  EXPECT_FALSE(run.world.run_until(20s, is_on_a_store));
  run.deployment.agents[1]->pause(20s);
  EXPECT_TRUE(run.world.run_until(26s, is_on_a_store));
  run.world.run_until(50s);
  EXPECT_FALSE(is_on_a_store());
  EXPECT_EQ(run.finish().saved_steps, scenario.steps);
}

// Its agent was stopped and started again, and sealed the ring while the process ran.
TEST(HeldCopies, CountForMoreThanAnOlderSegmentOfTheirHost) {
  for (const Time stops_after : {1000ms, 3500ms, 10000ms}) {
    SCOPED_TRACE(stops_after / 1ms);
    NamedRun run(0, losing_host_1({{Gait::kEqual, 2s}, {Gait::kNoSteps, 60s}}, 35s));
    run.world.run_until(10s);
    run.deployment.agents[1]->request_stop();
    run.world.run_until(35s + stops_after);
    std::vector<Machine*> roles = run.deployment.aggregators;
    roles.push_back(run.deployment.agents[0]);
    for (Machine* role : roles) {
      role->restarts_after_exit = false;
      role->request_stop();
    }
    run.world.run_until(run.world.now() + 10s);
    EXPECT_GE(saved_ms(killed(run)), (35s - kMostLost) / 1ms);
  }
}

// The rows of such a program say nothing of when they ended.
TEST(HeldCopies, CountForLessThanTheLaterRowsOfARingThatStillRuns) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 200;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      part.steps = 100;
      part.fate = Fate::kHangs;
    }
  };
  NamedRun run(0, scenario);
  run.world.run_until(15s);
  run.deployment.agents[1]->pause(1h);
  ASSERT_TRUE(run.world.run_until(21s, [&] { return has_a_segment(run); }));
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(1h);
  run.world.run_until(30s);
  ASSERT_TRUE(has_a_segment(run));
  EXPECT_EQ(run.check(run.deployment.salvage()).saved_steps, 100);
}

// A standby's ticks double once there are 124, which is after 160 s.
TEST(HeldCopies, OfAStandbyOutlastTheDoublingOfItsTicks) {
  for (Time at = 157s; at < 164s; at += 500ms) {
    SCOPED_TRACE(at / 1ms);
    NamedRun run(0, losing_host_1({{Gait::kNoSteps, 175s}}, at));
    EXPECT_GE(saved_ms(finished(run)), (at - kMostLost - 1500ms) / 1ms);
  }
}

// Only small messages get through for a while, so the agents are in touch and their rows are not.
TEST(LastRows, AreAwaitedWhileTheirRingsAreInTouch) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 100;
  NamedRun run(0, scenario);
  run.world.run_until(15s);
  run.world.tamper = [&](net::Service service, net::Bytes& bytes) {
    auto message = tree::open_message(service, *bytes, run.deployment.cluster.run);
    if (!message || !message->has_rows() || run.world.now() > 40s) return;
    message->mutable_rows()->clear_slabs();
    bytes = net::serialize(*message);
  };
  run.world.run_until(21s);
  tree::wire::Ask end;
  end.set_end_run(true);
  run.deployment.start_asking(end);
  EXPECT_EQ(run.finish().saved_steps, scenario.steps);
}

}  // namespace
}  // namespace laggard::sim
