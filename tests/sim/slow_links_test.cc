// A slow node is treated like a dead one. These runs have so many rows that a link can be too thin
// for them, and yet carry every heartbeat in time.
#include "sim/slow_links.h"

#include <gmock/gmock.h>

#include "sim/named_run.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct BusyRun : NamedRun {
  BusyRun(uint32_t tiles, Time length)
      : NamedRun(1, scenario_of(tiles, length)), watch(deployment) {
    world.run_until(10s);
    leaf = watch.plan.owner({0, 0});
    usual_rate = deployment.aggregators[leaf]->received_bytes() / (world.now() / 1s);
    spdlog::info("the leaf takes {} bytes a second", usual_rate);
  }

  // Its rings last a minute.
  static Scenario scenario_of(uint32_t tiles, Time length) {
    Scenario scenario = plain_scenario(256 * tiles, 2 * tiles);
    scenario.aggregators = tiles + 1;
    scenario.settings.tile_ranks = 256;
    scenario.step_time = 25ms;
    scenario.ring_rows = 1min / scenario.step_time;
    scenario.steps = length / scenario.step_time;
    return scenario;
  }

  NarrowLink& link(uint32_t aggregator) { return deployment.aggregators[aggregator]->narrow_link; }

  bool is_left_without_work(Time within) {
    return world.run_until(world.now() + within, [&] { return !watch.has_nodes(leaf); });
  }

  tree::wire::Status status() {
    tree::wire::Status status;
    world.on_delivery = [&](const Delivery& delivery) {
      const auto message =
          tree::open_message(delivery.service, *delivery.message, deployment.cluster.run);
      if (message && message->has_status()) status = message->status();
    };
    deployment.start_asking({});
    EXPECT_TRUE(world.run_until(world.now() + 10s, [&] { return status.has_header(); }));
    world.on_delivery = {};
    world.machines().back().remove();
    return status;
  }

  PlanWatch watch;
  uint32_t leaf = 0;  // Of the first tile. If there is no other, that is the root.
  uint64_t usual_rate = 0;
};

class SlowLeaf : public testing::TestWithParam<uint32_t> {};

TEST_P(SlowLeaf, HandsOverOnceAndIsNamed) {
  BusyRun run(GetParam(), 2min);
  run.link(run.leaf).bytes_a_second = run.usual_rate / 2;
  ASSERT_TRUE(run.is_left_without_work(30s));
  run.world.run_until(run.world.now() + 10s);
  const int failovers = run.watch.failovers;
  EXPECT_THAT(run.status().slow(), ElementsAre(run.leaf));
  EXPECT_EQ(run.finish().gap_steps, 0);
  EXPECT_EQ(run.watch.failovers, failovers);
}

TEST_P(SlowLeaf, HandsOverToOneThatIsOnlyAFewTimesAsFast) {
  BusyRun run(GetParam(), 2min);
  for (Machine* aggregator : run.deployment.aggregators)
    aggregator->narrow_link.bytes_a_second = run.usual_rate * 5 / 2;
  run.link(run.leaf).bytes_a_second = run.usual_rate * 2 / 3;
  EXPECT_TRUE(run.is_left_without_work(90s));
  EXPECT_EQ(run.finish().gap_steps, 0);
}

TEST_P(SlowLeaf, HandsOverIfItsLinkLosesPackets) {
  BusyRun run(GetParam(), 2min);
  run.link(run.leaf).loss_percent = 20;
  EXPECT_EQ(run.finish().gap_steps, 0);
  EXPECT_FALSE(run.watch.has_nodes(run.leaf));
  EXPECT_EQ(run.watch.returns, 0);
}

TEST_P(SlowLeaf, ComesBackWithItsLink) {
  BusyRun run(GetParam(), 100s);
  run.link(run.leaf).bytes_a_second = run.usual_rate / 2;
  ASSERT_TRUE(run.is_left_without_work(30s));
  run.link(run.leaf).mend();
  EXPECT_TRUE(run.world.run_until(run.scenario.length(), [&] {
    return run.watch.plan.wire().absent().empty() && run.watch.plan.wire().slow().empty();
  }));
  EXPECT_EQ(run.finish().gap_steps, 0);
}

TEST_P(SlowLeaf, TakesItsWorkBackIfAllOthersDie) {
  BusyRun run(GetParam(), 50s);
  run.link(run.leaf).bytes_a_second = run.usual_rate / 2;
  ASSERT_TRUE(run.is_left_without_work(35s));
  for (uint32_t other = 0; other < run.scenario.aggregators; ++other) {
    if (other != run.leaf) run.deployment.aggregators[other]->crash(1h);
  }
  const uint64_t saved = run.watch.plan.released();
  EXPECT_TRUE(run.world.run_until(run.world.now() + 20s,
                                  [&] { return run.watch.plan.released() > saved; }));
  run.link(run.leaf).mend();
  EXPECT_EQ(run.finish().gap_steps, 0);
}

TEST_P(SlowLeaf, StaysIfAllAreAsSlow) {
  BusyRun run(GetParam(), 70s);
  for (Machine* aggregator : run.deployment.aggregators)
    aggregator->narrow_link.bytes_a_second = run.usual_rate / 2;
  run.world.run_until(50s);
  const tree::wire::Status status = run.status();
  EXPECT_THAT(status.short_of_rate(), testing::Contains(run.leaf));
  EXPECT_TRUE(status.ranks_are_in_time());
  EXPECT_EQ(run.watch.failovers, 0);
}

// On a full link, TCP may leave a connection silent for seconds.
TEST_P(SlowLeaf, StaysOnAFullLinkThoughTheStoresAnswerLate) {
  BusyRun run(GetParam(), 70s);
  for (Machine* aggregator : run.deployment.aggregators)
    aggregator->narrow_link.bytes_a_second = run.usual_rate * 2 / 3;
  ASSERT_TRUE(run.world.run_until(50s, [&] { return !run.watch.questions.empty(); }));
  run.world.run_until(run.world.now() + 2s);
  while (run.world.now() < 65s) {
    for (const Machine* store : run.deployment.stores)
      run.world.cut(*store, *run.deployment.root(), 4s, /*holds=*/true);
    run.world.run_until(run.world.now() + 7s);
    ASSERT_EQ(run.watch.failovers, 0);
  }
}

TEST_P(SlowLeaf, IsNotTakenForOneIfAnAgentIsSlow) {
  BusyRun run(GetParam(), 1min);
  run.deployment.agents[0]->narrow_link.bytes_a_second = run.usual_rate / 3;
  run.world.run_until(50s);
  EXPECT_THAT(run.watch.questions, testing::Not(IsEmpty()));
  EXPECT_THAT(run.status().short_of_rate(), IsEmpty());
  EXPECT_EQ(run.watch.failovers, 0);
}

TEST_P(SlowLeaf, IsNotLookedForWhileAThinLinkIsEnough) {
  BusyRun run(GetParam(), 1min);
  run.link(run.leaf).bytes_a_second = run.usual_rate * 3;
  while (run.world.now() < 50s) {
    run.world.run_until(run.world.now() + 730ms);
    EXPECT_TRUE(run.status().ranks_are_in_time());
  }
  EXPECT_EQ(run.finish().gap_steps, 0);
  EXPECT_THAT(run.watch.questions, IsEmpty());
  EXPECT_EQ(run.watch.failovers, 0);
}

INSTANTIATE_TEST_SUITE_P(Tiles, SlowLeaf, testing::Values(1, 2));

TEST(Simulation, NoticesASlowAggregatorThatKeepsItsWork) {
  const auto hide_rates = [](Deployment& deployment) {
    deployment.world.tamper = [&deployment](net::Service service, net::Bytes& bytes) {
      auto message = tree::open_message(service, *bytes, deployment.cluster.run);
      if (!message || !message->has_heartbeat_reply()) return;
      message->mutable_heartbeat_reply()->clear_link_rate();
      bytes = net::serialize(*message);
    };
  };
  const auto try_seeds = [&] {
    for (uint64_t seed = 0; seed < 50; ++seed) simulate_slow_link(seed, {}, {hide_rates, nullptr});
  };
  EXPECT_THAT(try_seeds,
              testing::ThrowsMessage<Violation>(testing::HasSubstr("a slow link costs")));
}

}  // namespace
}  // namespace laggard::sim
