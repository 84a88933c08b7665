// When the tree must not fail over, and what it may cost when it does.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/deployment.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

Scenario eight_tiles(uint64_t blocks) {
  Scenario scenario;
  scenario.ranks = 16;
  scenario.hosts = 4;
  scenario.aggregators = 4;
  scenario.ring_rows = 1000;
  scenario.settings.block_steps = 16;
  scenario.steps = blocks * scenario.settings.block_steps;
  scenario.step_time = 1s;
  scenario.tick = 50ms;
  scenario.piece_bytes = 1'000'000;
  scenario.settings.tile_ranks = 2;
  scenario.settings.fan_in = 4;
  return scenario;
}

// An aggregator for each tile, and one more for the root.
Scenario many_tiles(uint32_t tiles, uint64_t blocks) {
  Scenario scenario = eight_tiles(blocks);
  scenario.ranks = tiles * scenario.settings.tile_ranks;
  scenario.hosts = tiles;
  scenario.aggregators = tiles + 1;
  return scenario;
}

// It rests between blocks, whose last rows come at 64 s and 128 s.
Scenario resting(Scenario scenario) {
  scenario.settings.least_resting_ranks = 1;
  scenario.settings.block_steps = 64;
  scenario.steps = 140;
  return scenario;
}

// A run whose messages to and from aggregators are overheard.
struct Watched {
  Watched(uint64_t seed, uint64_t blocks) : Watched(seed, eight_tiles(blocks)) {}
  Watched(uint64_t seed, const Scenario& chosen) : world(seed, false), scenario(chosen) {
    spdlog::set_level(spdlog::level::off);
    world.on_delivery = [this](const Delivery& delivery) {
      const auto message =
          tree::open_message(delivery.service, *delivery.message, deployment.cluster.run);
      if (!message) return;
      const bool had_tree = plan.has_tree();
      failovers += plan.learn(message->plan()).owners && had_tree;
      heartbeats += message->has_heartbeat();
      ++received[delivery.machine];
      on_message(*message);
    };
  }

  bool ends() {
    return world.run_until(5min, [&] { return deployment.run_history.ended(); });
  }

  // Until `end`, the machine runs only for a moment between pauses of up to `longest`.
  void starve(Machine& machine, Time longest, Time end) {
    if (world.now() >= end) return;
    const Time pause = world.random.between(1ms, longest);
    machine.pause(pause);
    world.after(pause + 1ms, [=, this, &machine] { starve(machine, longest, end); });
  }

  int tiles_of(uint32_t aggregator) const {
    int tiles = 0;
    for (uint32_t tile = 0; tile < plan.tiling().tiles(); ++tile) {
      tiles += plan.owner({0, tile}) == aggregator;
    }
    return tiles;
  }

  World world;
  const Scenario scenario;
  Deployment deployment{world, scenario};
  tree::Plan plan{scenario.aggregators};
  int failovers = 0;
  int heartbeats = 0;
  std::map<size_t, int> received;  // By machine.
  std::function<void(const tree::wire::Message&)> on_message = [](const auto&) {};
};

constexpr uint64_t kSeeds = 10;

TEST(Heartbeats, AreSparserBetweenBlocks) {
  Watched run(1, 2);
  run.world.run_until(20s);
  run.heartbeats = 0;
  run.world.run_until(20s + 6 * tree::kBeat);
  EXPECT_EQ(run.heartbeats, 6 * (run.scenario.aggregators - 1));
}

TEST(Heartbeats, BringTheBusiestProcessFewMoreMessagesInAFarLargerRun) {
  const auto most_messages = [](uint32_t tiles) {
    Watched run(1, many_tiles(tiles, 3));
    run.world.run_until(10s);
    run.received.clear();
    run.world.run_until(42s);
    EXPECT_GE(run.plan.released(), 32);
    EXPECT_EQ(run.failovers, 0);
    return std::ranges::max_element(run.received, {}, &std::pair<const size_t, int>::second)
        ->second;
  };
  EXPECT_LE(most_messages(128), 1.5 * most_messages(16));
}

TEST(Rest, LeavesOneExchangeOnEachLongBeat) {
  Watched run(1, resting(many_tiles(8, 0)));
  int rows = 0, unasked = 0, credits = 0;
  run.world.run_until(70s);
  run.heartbeats = 0;
  run.on_message = [&](const tree::wire::Message& message) {
    rows += message.has_rows() && !message.rows().needs_no_credit();
    unasked += message.has_rows() && message.rows().needs_no_credit();
    credits += message.has_credit();
  };
  run.world.run_until(70s + 5 * tree::kLongBeat);
  EXPECT_EQ(run.heartbeats, 5 * (run.scenario.aggregators - 1));
  EXPECT_LE(rows, 5 * run.scenario.ranks);
  EXPECT_EQ(credits, rows);
  // Rows that need no credit go on every short beat, so that a lost host takes few along.
  EXPECT_LE(unasked, 5 * (tree::kLongBeat / tree::kBeat) * run.scenario.ranks);
  ASSERT_TRUE(run.ends());
  EXPECT_EQ(run.failovers, 0);
}

TEST(Rest, HoldsUpNoBlock) {
  Watched run(1, resting(many_tiles(8, 0)));
  EXPECT_TRUE(run.world.run_until(65s, [&] { return run.plan.released() >= 64; }));
  EXPECT_TRUE(run.world.run_until(129s, [&] { return run.plan.released() >= 128; }));
}

// Or those who heard of its end would stand for election until the long beat.
TEST(Rest, EndsWithAHeartbeatHoweverSoonTheNextBegins) {
  Scenario one_tile = eight_tiles(0);
  one_tile.settings.tile_ranks = one_tile.ranks;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Watched run(seed, resting(one_tile));
    run.world.run_until(63s);
    ASSERT_TRUE(run.plan.rests());
    int before = 0;
    ASSERT_TRUE(run.world.run_until(70s, [&] {
      if (!run.plan.rests() || run.plan.released() >= 64) return true;
      before = run.heartbeats;
      return false;
    }));
    run.world.run_until(run.world.now() + tree::kOverdue);
    EXPECT_GT(run.heartbeats, before) << seed;
  }
}

TEST(Rest, LetsNoFailureHoldUpABlockForFourSeconds) {
  Scenario one_tile = eight_tiles(0);
  one_tile.settings.tile_ranks = one_tile.ranks;
  for (const Scenario& scenario : {one_tile, eight_tiles(0), many_tiles(8, 0)}) {
    for (const Time at : {55s, 59s, 62s, 64s}) {
      for (uint32_t victim = 0; victim < scenario.aggregators; ++victim) {
        Watched run(victim, resting(scenario));
        run.world.run_until(at);
        ASSERT_TRUE(run.plan.rests());
        run.deployment.aggregators[victim]->pause(1h);
        EXPECT_TRUE(run.world.run_until(68s, [&] { return run.plan.released() >= 64; }))
            << victim << " of " << scenario.aggregators << " at " << at / 1s << " s";
        EXPECT_LE(run.failovers, 1) << victim << " of " << scenario.aggregators;
      }
    }
  }
}

TEST(Rest, LetsTheStepsBeforeAHangBeSavedWithinEightSeconds) {
  for (uint64_t steps = 20; steps < 31; ++steps) {
    Scenario scenario = resting(many_tiles(8, 0));
    scenario.adapt = [steps](Program& program) {
      program.parts.back().steps = steps;
      program.parts.back().fate = Fate::kHangs;
    };
    Watched run(steps, scenario);
    run.world.run_until(steps * 1s);
    ASSERT_TRUE(run.plan.rests());
    EXPECT_TRUE(run.world.run_until(steps * 1s + 8s, [&] { return run.plan.released() == steps; }))
        << steps;
  }
}

TEST(Heartbeats, ShowAHangThoughTheRootKeepsLosingItsCore) {
  Scenario scenario = resting(many_tiles(8, 0));
  scenario.aggregators = 1;
  scenario.adapt = [](Program& program) {
    program.parts.back().steps = 20;
    program.parts.back().fate = Fate::kHangs;
  };
  Watched run(0, scenario);
  run.world.run_until(20s);
  Machine& root = *run.deployment.root();
  for (Time at = 21s; at < 31s; at += 500ms) {
    run.world.run_until(at);
    if (at % 2s == 0s) root.pause(800ms);
  }
  EXPECT_EQ(run.deployment.root(), &root);
  EXPECT_EQ(run.plan.released(), 20);
}

TEST(Rest, EndsForAFreshStatus) {
  for (Time at = 20s; at < 20s + tree::kLongBeat; at += 700ms) {
    Watched run(1, resting(many_tiles(8, 0)));
    run.world.run_until(at - 4s);
    const uint32_t lost_host = run.deployment.application.processes()[0].host;
    for (Machine& machine : run.world.machines()) {
      if (machine.address() == "agent" + std::to_string(lost_host)) machine.pause(1h);
    }
    run.world.run_until(at);
    std::optional<tree::wire::Progress> fresh;
    run.on_message = [&](const tree::wire::Message& message) {
      if (message.has_status() && !message.status().is_stale()) fresh = message.status().progress();
    };
    tree::wire::Ask ask;
    ask.set_rouses(true);
    run.deployment.start_asking(ask);
    ASSERT_TRUE(run.world.run_until(at + 1500ms, [&] { return fresh.has_value(); }));
    EXPECT_GE(fresh->recorded(), (at - 300ms) / 1s);
    EXPECT_GT(fresh->silent(), 0);
    EXPECT_EQ(fresh->silent(), std::ranges::count(run.deployment.application.processes(), lost_host,
                                                  &Process::host));
  }
}

TEST(Rest, GivesNoStatusAsFreshUntilANewRootHasHeardTheRanks) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Watched run(seed, resting(many_tiles(8, 0)));
    run.world.run_until(20s + seed * 1s);
    run.deployment.root()->pause(1h);
    for (uint64_t other = 3; seed >= 8 && other < 5; ++other)
      run.deployment.aggregators[other]->pause(1h);
    int fresh = 0;
    run.on_message = [&](const tree::wire::Message& message) {
      if (!message.has_status() || message.status().is_stale()) return;
      ++fresh;
      EXPECT_EQ(message.status().progress().silent(), 0) << seed;
      EXPECT_GE(message.status().progress().recorded(), 20 + seed) << seed;
    };
    tree::wire::Ask ask;
    ask.set_rouses(true);
    run.deployment.start_asking(ask);
    run.world.run_until(run.world.now() + 5s);
    EXPECT_GT(fresh, 0) << seed;
  }
}

TEST(Rest, LetsALostHostTakeTwoStepsAtMost) {
  Scenario scenario = resting(many_tiles(8, 0));
  for (Time at = 20100ms; at < 20s + tree::kLongBeat; at += 1s) {
    Watched run(1, scenario);
    run.world.run_until(at);
    ASSERT_TRUE(run.plan.rests());
    const uint32_t lost_host = run.deployment.application.processes()[0].host;
    for (Machine& machine : run.world.machines()) {
      if (machine.address() == "agent" + std::to_string(lost_host)) machine.pause(1h);
    }
    run.world.run_until(at + 30s);
    EXPECT_GE(run.plan.released() + 2, at / 1s) << at / 1ms;
  }
}

// Its heartbeats and its words to the stores still arrive, whenever its long beat falls.
TEST(Rest, LetsNoDeafRootHoldUpABlockForFourSeconds) {
  Scenario one_tile = eight_tiles(0);
  one_tile.settings.tile_ranks = one_tile.ranks;
  // The seed decides whom the agents ask first, and which ranks start last.
  for (auto [seed, scenario] : std::vector<std::pair<uint64_t, Scenario>>{
           {1, resting(one_tile)}, {1, resting(eight_tiles(0))}, {7, resting(one_tile)}}) {
    for (scenario.step_time = 900ms; scenario.step_time < 1060ms; scenario.step_time += 4ms) {
      Watched run(seed, scenario);
      const Time last_row = 64 * scenario.step_time;
      run.world.run_until(last_row - 1500ms);
      ASSERT_TRUE(run.plan.rests());
      const Deployment& roles = run.deployment;
      for (const Machine* deaf : {roles.aggregators[0], roles.aggregators[2], roles.stores[0]}) {
        for (const Machine& other : run.world.machines()) run.world.cut(other, *deaf, 1h, false);
      }
      EXPECT_TRUE(run.world.run_until(last_row + 4s, [&] { return run.plan.released() >= 64; }))
          << scenario.step_time / 1ms << " ms a step, tiles of " << scenario.settings.tile_ranks;
    }
  }
}

TEST(Failover, MovesATileThatOneAgentCannotReachThoughThereAreOnlyTwoAggregators) {
  Scenario scenario = eight_tiles(8);
  scenario.aggregators = 2;
  scenario.settings.tile_ranks = scenario.ranks;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, scenario);
    run.world.run_until(20s + seed * 1s);
    const uint32_t host = run.deployment.application.processes()[0].host;
    for (const Machine& machine : run.world.machines()) {
      if (machine.address() == "agent" + std::to_string(host))
        run.world.cut(machine, *run.deployment.root(), 1h, false);
    }
    EXPECT_TRUE(run.world.run_until(run.world.now() + 8s, [&] { return run.tiles_of(0) == 0; }))
        << seed;
  }
}

TEST(Failover, MovesFewNodesThoughANewRootsLinksTakeTenSecondsToOpen) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Watched run(seed, resting(many_tiles(125, 0)));
    run.world.weather.slowest_opening = 1ms;  // So that the links in use count as open.
    run.world.run_until(62s);
    run.world.weather.slowest_opening = seed % 2 ? 6s : 10s;
    run.deployment.root()->pause(1h);
    run.failovers = 0;
    EXPECT_TRUE(run.world.run_until(94s, [&] { return run.plan.released() >= 64; })) << seed;
    EXPECT_LE(run.failovers, 6) << seed;
  }
}

TEST(Failover, HoldsUpNoBlockForFiveSecondsThoughNewLinksTakeTenToOpen) {
  for (const uint32_t victim : {0, 1, 32, 77}) {
    Watched run(victim, resting(many_tiles(125, 0)));
    run.world.weather = {.slowest_opening = 10s, .ways_stay_open = true};
    run.world.run_until(127s);
    ASSERT_EQ(run.plan.released(), 64);
    ASSERT_TRUE(run.plan.wire().absent().empty());
    run.deployment.aggregators[(run.plan.wire().root() + victim) % 126]->pause(1h);
    EXPECT_TRUE(run.world.run_until(133s, [&] { return run.plan.released() >= 128; })) << victim;
  }
}

// A known issue: see journal/bugs/five_seconds_on_slow_or_starved_hosts.md.
TEST(Failover, IsExpectedToHoldUpABlockForLongerIfSeveralFailOverSuchLinks) {
  Watched run(0, resting(many_tiles(125, 0)));
  run.world.weather = {.slowest_opening = 10s, .ways_stay_open = true};
  run.world.run_until(127s);
  ASSERT_EQ(run.plan.released(), 64);
  for (const uint32_t victim : {0, 1, 2, 3})
    run.deployment.aggregators[(run.plan.wire().root() + victim) % 126]->pause(1h);
  const auto is_saved = [&] { return run.plan.released() >= 128; };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run.world.run_until(133s, is_saved)), "133s");
  EXPECT_TRUE(run.world.run_until(200s, is_saved));
}

TEST(Failover, HoldsUpABlockOfALargeRunForLessThanThreeSeconds) {
  constexpr Time kLastRow = 32s;
  for (Time before = 0ms; before <= 3s; before += 600ms) {
    for (uint32_t victim = 0; victim <= 8; ++victim) {
      Watched run(1, many_tiles(8, 3));
      run.world.run_until(kLastRow - before);
      run.deployment.aggregators[victim]->pause(1h);
      EXPECT_TRUE(run.world.run_until(kLastRow + 3s, [&] { return run.plan.released() >= 32; }))
          << "aggregator " << victim << ", " << before / 1ms << " ms before";
      EXPECT_EQ(run.failovers, 1) << "aggregator " << victim;
    }
  }
}

TEST(Failover, NeverComesOfALoadThatStarvesEveryMachine) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, 4);
    for (const Time start : {15s, 31s, 47s}) {
      run.world.after(start, [&] {
        for (Machine& machine : run.world.machines()) run.starve(machine, 2s, run.world.now() + 8s);
      });
    }
    ASSERT_TRUE(run.ends());
    EXPECT_EQ(run.failovers, 0) << "seed " << seed;
  }
}

TEST(Failover, NeverComesOfAPauseOfAllMachines) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, 2);
    run.world.after(run.world.random.between(10s, 20s), [&] {
      for (Machine& machine : run.world.machines())
        machine.pause(run.world.random.between(9s, 9100ms));
    });
    ASSERT_TRUE(run.ends());
    EXPECT_EQ(run.failovers, 0) << "seed " << seed;
  }
}

TEST(Failover, NeverComesOfSlowFirstConnections) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, 2);
    for (const Machine& from : run.world.machines()) {
      for (const Machine* to : run.deployment.aggregators) {
        const Machine* root = run.deployment.aggregators[0];
        const Time longest = &from == root || to == root ? 3s : 7s;
        if (!from.disk) run.world.cut(from, *to, run.world.random.between(0s, longest), true);
      }
    }
    ASSERT_TRUE(run.ends());
    EXPECT_EQ(run.failovers, 0) << "seed " << seed;
  }
}

TEST(Failover, IsNoSlowerAfterManyOthers) {
  Watched run(1, 8);
  for (uint32_t turn = 0; turn < 9; ++turn) {
    run.world.run_until(run.world.now() + 10s);
    const uint32_t victim = 1 + turn % 3;
    const auto is_absent = [&] { return run.tiles_of(victim) == 0; };
    ASSERT_TRUE(run.world.run_until(run.world.now() + 20s, [&] { return !is_absent(); }));
    run.deployment.aggregators[victim]->pause(1h);
    ASSERT_TRUE(run.world.run_until(run.world.now() + 2s, is_absent)) << "turn " << turn;
    run.deployment.aggregators[victim]->revive();
  }
}

TEST(Failover, ComesWithinTwoSecondsOfAPauseNearABlock) {
  for (Time at = 15s; at < 15s + tree::kBeat; at += 100ms) {
    Watched run(1, 8);
    run.world.run_until(at);
    ASSERT_GT(run.tiles_of(1), 0);
    run.deployment.aggregators[1]->pause(1h);
    EXPECT_TRUE(run.world.run_until(at + 2s, [&] { return run.tiles_of(1) == 0; })) << at / 1ms;
  }
}

// Between blocks the next heartbeat may be a beat away.
TEST(Failover, ComesWithinASecondOfTheNextHeartbeatWheneverThePauseBegins) {
  for (Time at = 20s; at < 20s + 16s; at += 160ms) {
    Watched run(1, 3);
    run.world.run_until(at);
    run.deployment.aggregators[1]->pause(1h);
    const Time limit = at + tree::kBeat + 1s + 2 * run.scenario.tick;
    EXPECT_TRUE(run.world.run_until(limit, [&] { return run.tiles_of(1) == 0; })) << at / 1ms;
  }
}

TEST(Failover, HoldsUpABlockNoLongerForTheRootsResting) {
  constexpr Time kLastRow = 32s;
  for (Time before = 0ms; before <= 3s; before += 300ms) {
    for (const uint32_t victim : {0, 1}) {
      Watched run(1, 3);
      run.world.run_until(kLastRow - before);
      run.deployment.aggregators[victim]->pause(1h);
      EXPECT_TRUE(run.world.run_until(kLastRow + 2s, [&] { return run.plan.released() >= 32; }))
          << "aggregator " << victim << ", " << before / 1ms << " ms before";
    }
  }
}

// As if its host lost large packets: a task jams its link, until that is opened anew.
TEST(Failover, ReplacesARootThatCanNeitherHandOutItsWorkNorDoIt) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Scenario scenario = many_tiles(4, 8);
    scenario.aggregators = 4;
    scenario.settings.fan_in = 2;
    Watched run(seed, scenario);
    run.world.run_until(20s);
    const Machine* const root = run.deployment.root();
    bool is_task = false;
    run.world.on_send = [&](net::Service service, const std::string& bytes) {
      const auto message = tree::open_message(service, bytes, run.deployment.cluster.run);
      is_task = message && message->has_task();
    };
    run.world.is_severed = [&](const Machine& from, const Machine& to) {
      if (&from == root && is_task) run.world.cut(from, to, 2s, /*holds=*/false);
      return &to == root && from.address() == "agent3";
    };
    EXPECT_TRUE(run.world.run_until(32s + 1min, [&] { return run.plan.released() >= 32; }))
        << "seed " << seed;
  }
}

// In one seed of twenty, the root's last word to the stores comes well after its last heartbeat.
TEST(Failover, LeavesTheFirstCandidateItsHeadStart) {
  for (uint64_t seed = 0; seed < 10 * kSeeds; ++seed) {
    Watched run(seed, 2);
    run.world.run_until(run.world.random.between(10s, 20s));
    run.deployment.aggregators[0]->pause(1h);
    run.world.run_until(run.world.now() + 4s);
    EXPECT_EQ(run.plan.wire().root(), 1) << "seed " << seed;
    EXPECT_EQ(run.failovers, 1) << "seed " << seed;
  }
}

TEST(Failover, CostsOnlyTheWorkOfTheTilesThatMove) {
  constexpr uint32_t kLeafOnly = 3;
  Watched calm(1, 1);
  ASSERT_TRUE(calm.ends());
  const uint64_t jobs_a_tile =
      calm.deployment.aggregators[kLeafOnly]->offloads / calm.tiles_of(kLeafOnly);

  for (const uint32_t victim : {0, 1, 2}) {
    Watched run(1, 1);
    bool struck = false;
    run.on_message = [&](const tree::wire::Message& message) {
      if (!message.result().has_coded() || std::exchange(struck, true)) return;
      run.deployment.aggregators[victim]->crash(1h);
    };
    ASSERT_TRUE(run.ends());
    ASSERT_GT(run.failovers, 0);
    ASSERT_NE(run.plan.owner({1, 0}), kLeafOnly);
    ASSERT_NE(run.plan.owner({1, 1}), kLeafOnly);
    EXPECT_EQ(run.deployment.aggregators[kLeafOnly]->offloads,
              jobs_a_tile * run.tiles_of(kLeafOnly));
  }
}

// An agent that is late finds that the old rows have been saved, and that a new rest has begun.
TEST(Rest, LetsNoAggregatorStopBeforeTheStepsOfALateAgentAreSaved) {
  Scenario one_host = eight_tiles(0);
  one_host.hosts = one_host.aggregators = 1;
  Scenario two_levels = one_host;
  two_levels.aggregators = 3;
  for (const Scenario& scenario : {one_host, two_levels, many_tiles(3, 0)}) {
    for (const Time late : {0ms, 200ms, 2000ms, 5000ms}) {
      for (Time at = 20s; at < 20s + tree::kLongBeat; at += 1100ms) {
        Watched run(1, resting(scenario));
        run.world.run_until(at);
        ASSERT_TRUE(run.plan.rests());
        Machine& aggregator = *run.deployment.aggregators[at / 1s % scenario.aggregators];
        uint64_t saved = 0, saved_at_exit = 0;
        run.world.on_send = [&](net::Service service, const std::string& bytes) {
          if (const auto message = tree::open_message(service, bytes, run.deployment.cluster.run))
            saved = std::max(saved, message->plan().saved_through());
        };
        aggregator.after_exit = [&] { saved_at_exit = saved; };
        run.deployment.agents[0]->pause(late);
        aggregator.request_stop();
        run.world.run_until(at + tree::kStopPatience + scenario.tick);
        EXPECT_GE(saved_at_exit, (at - kAllStarted) / 1s)
            << scenario.aggregators << " aggregators, " << late / 1ms << " ms late at " << at / 1ms;
      }
    }
  }
}

// An agent was cut off together with an aggregator, which went on answering it. As the cut heals,
// its link to its leaf is the last to open.
bool accuses_healthy_leaf(uint64_t seed, Time healed_at) {
  Scenario scenario = many_tiles(3, 5);
  scenario.ranks_in_order = true;
  Watched run(seed, scenario);
  run.world.run_until(10s);
  const uint32_t leaf = run.plan.owner({0, 0}), beside = run.plan.owner({0, 1});
  const Machine* const agent = run.deployment.agents[0];
  const auto is_inside = [&](const Machine& machine) {
    return &machine == agent || &machine == run.deployment.aggregators[beside];
  };
  run.world.is_severed = [&](const Machine& from, const Machine& to) {
    const bool is_last = &from == agent && &to == run.deployment.aggregators[leaf];
    return is_inside(from) != is_inside(to) && run.world.now() < healed_at + (is_last ? 3s : 0s);
  };
  bool was_absent = false;
  run.on_message = [&](const auto&) {
    was_absent |= std::ranges::count(run.plan.wire().absent(), leaf) > 0;
  };
  EXPECT_TRUE(run.ends());
  return was_absent;
}

TEST(HealedCut, GetsNoHealthyLeafAccused) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed)
    EXPECT_FALSE(accuses_healthy_leaf(seed, 35s)) << seed;
}

// The cut lasts a second, and that one link 3 s longer, which looks like a link that is broken.
TEST(HealedCut, IsExpectedToGetALeafAccusedIfItWasShort) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(accuses_healthy_leaf(0, 11s)), "11s");
}

TEST(Failover, MovesATileThatOneAgentCannotReachThoughAnotherAggregatorHasLostTheRoot) {
  Scenario scenario = many_tiles(3, 8);
  scenario.ranks_in_order = true;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, scenario);
    run.world.run_until(20s + seed * 1s);
    const uint32_t leaf = run.plan.owner({0, 0});
    const auto part = [&](const Machine& one, const Machine& other) {
      run.world.cut(one, other, 1h, false);
      run.world.cut(other, one, 1h, false);
    };
    part(*run.deployment.agents[0], *run.deployment.aggregators[leaf]);
    part(*run.deployment.root(), *run.deployment.aggregators[run.plan.owner({0, 1})]);
    EXPECT_TRUE(run.world.run_until(run.world.now() + 5s, [&] { return run.tiles_of(leaf) == 0; }))
        << seed;
  }
}

TEST(Failover, TakesATileOffAHostOfManyAggregatorsThatOneAgentCannotReach) {
  Scenario scenario = many_tiles(1, 8);
  scenario.aggregators = 17;
  scenario.aggregators_on_a_host = 16;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Watched run(seed, scenario);
    run.world.run_until(20s + seed * 1s);
    const auto is_cut = [&](const Machine& one, const Machine& other) {
      return &one == run.deployment.agents[0] &&
             tree::share_a_host(other.address(), run.deployment.cluster.aggregators[0]);
    };
    run.world.is_severed = [&](const Machine& from, const Machine& to) {
      return is_cut(from, to) || is_cut(to, from);
    };
    EXPECT_TRUE(run.world.run_until(run.world.now() + 8s, [&] { return run.tiles_of(16) == 1; }))
        << seed;
  }
}

}  // namespace
}  // namespace laggard::sim
