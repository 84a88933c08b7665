// The life of a segment on the stores, and salvage from any moment of any scenario.
#include <gmock/gmock.h>

#include "salvage/salvage.h"
#include "salvage/wholeness.h"
#include "sim/job.h"
#include "sim/named_run.h"
#include "store/segment_shelf.h"

namespace laggard::sim {
namespace {

// Host 1 is given back after 6 s, with rows that the rank of host 0 reaches after 100 s of 160.
Scenario host_far_ahead() {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 800;
  scenario.adapt = [](Program& program) {
    program.parts[1].steps = 500;
    program.parts[1].step_time = 10ms;
    program.stays[1] = {Stay::End::kGivenBack, 1s};
  };
  return scenario;
}

size_t stores_with_segments(const Deployment& deployment) {
  return std::ranges::count_if(deployment.stores, [](Machine* store) {
    return !store::list_segments(*store->disk).empty();
  });
}

void restart_aggregators(Deployment& deployment) {
  for (Machine* aggregator : deployment.aggregators) aggregator->crash(1s);
}

TEST(Segment, OutlastsAPowerCutAndGoesOnceItsRowsAreSaved) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  restart_aggregators(run.deployment);
  for (Machine* store : run.deployment.stores) {
    store->disk->lose_power();
    store->crash(1s);
  }
  run.world.run_until(90s);
  EXPECT_EQ(stores_with_segments(run.deployment), 3);
  run.world.run_until(130s);
  EXPECT_EQ(stores_with_segments(run.deployment), 0);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

// `cp -a` syncs nothing, and the store counts as a holder of all that it finds.
TEST(Segment, ThatWasRestoredFromABackupIsSyncedBeforeItsStoreServes) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  run.world.run_until(run.world.now() + 5s);
  Machine& store = *run.deployment.stores[0];
  MemoryDisk& disk = *store.disk;
  const std::string path =
      store::segment_path("tide", *store::list_segments(disk).at("tide").begin());
  const std::string bytes(disk.durable(path));
  ASSERT_FALSE(bytes.empty());
  store.crash(1s);
  disk.remove(path);
  disk.write(path, 0, bytes);
  ASSERT_TRUE(run.world.run_until(
      run.world.now() + 10s, [&] { return store.node() && run.deployment.store(0)->serving(); }));
  EXPECT_TRUE(disk.durable(path) == bytes);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, OutlastsTheLossOfEachStoresDiskInTurn) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  for (uint32_t index = 0; index < store::kStores; ++index) {
    Machine& store = *run.deployment.stores[index];
    run.deployment.wounded = index;
    store.crash(1s);
    store.disk->restore({});
    run.world.run_until(run.world.now() + 10s);
    run.deployment.wounded.reset();
    restart_aggregators(run.deployment);
    run.world.run_until(run.world.now() + 10s);
  }
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, DoesSoWhileNoAggregatorRuns) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(30s);
  for (uint32_t index = 0; index < store::kStores; ++index) {
    Machine& store = *run.deployment.stores[index];
    run.deployment.wounded = index;
    store.crash(1s);
    store.disk->restore({});
    ASSERT_TRUE(run.world.run_until(run.world.now() + 10s, [&] {
      return store.node() && run.deployment.store(index)->serving();
    }));
    run.deployment.wounded.reset();
    EXPECT_EQ(stores_with_segments(run.deployment), 3);
  }
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

// The agent and the aggregators have only the first addresses.
TEST(Segment, GoesToTheSuccessorsOfReplacedStores) {
  Scenario scenario = host_far_ahead();
  scenario.adapt = [adapt = scenario.adapt](Program& program) {
    adapt(program);
    program.parts[1].step_time = 50ms;
  };
  NamedRun run(0, scenario);
  for (const uint32_t index : {0, 1}) {
    run.world.run_until(3s + index * 8s);
    Machine* const old = run.deployment.stores[index];
    run.deployment.wounded = index;
    old->remove();
    run.deployment.replace_store(index);
  }
  ASSERT_TRUE(run.run_until_gone(1));
  EXPECT_GE(stores_with_segments(run.deployment), 2);
  EXPECT_TRUE(run.deployment.application.hosts()[1].segments.empty());
  restart_aggregators(run.deployment);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, IsTakenFromTheOneStoreWhoseCopyIsSound) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  for (const uint32_t index : {0, 1}) {
    MemoryDisk& disk = *run.deployment.stores[index]->disk;
    disk.flip_bit(store::segment_path("tide", *store::list_segments(disk).at("tide").begin()), 999);
  }
  restart_aggregators(run.deployment);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, GoesToDiskWhileTheStoresAreOutAndReachesThemFromItsLeaf) {
  NamedRun run(0, host_far_ahead());
  run.world.run_until(4s);
  for (Machine* store : run.deployment.stores) store->crash(20s);
  ASSERT_TRUE(run.run_until_gone(1));
  EXPECT_EQ(run.deployment.application.hosts()[1].segments.size(), 1);
  EXPECT_EQ(stores_with_segments(run.deployment), 0);
  run.world.run_until(35s);
  restart_aggregators(run.deployment);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, ThatOnlyTheDiskHasCompletesTheLiveRun) {
  NamedRun run(0, host_far_ahead());
  run.world.run_until(4s);
  for (Machine* store : run.deployment.stores) store->crash(20s);
  ASSERT_TRUE(run.run_until_gone(1));
  restart_aggregators(run.deployment);
  run.world.run_until(40s);
  EXPECT_EQ(stores_with_segments(run.deployment), 3);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

// A leaf gives a rank to the older of two rings, until a step is saved.
TEST(Segment, ThatAnEarlierRunOfTheSameNameLeftOnDiskIsNotRead) {
  NamedRun earlier(1, host_far_ahead());
  earlier.world.run_until(4s);
  for (Machine* store : earlier.deployment.stores) store->crash(1h);
  ASSERT_TRUE(earlier.run_until_gone(1));

  NamedRun run(0, host_far_ahead());
  for (Host& host : run.deployment.application.hosts()) host.clock.calendar_ahead += 24h;
  run.deployment.application.hosts()[0].segments =
      earlier.deployment.application.hosts()[1].segments;
  run.deployment.agents[1]->crash(5s);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Salvage, RefusesTheRowsOfTwoRunsThatWereStartedByHand) {
  std::vector<std::string> segments;
  for (const uint64_t seed : {0, 1}) {
    NamedRun run(seed, host_far_ahead());
    run.world.run_until(4s);
    for (Machine* store : run.deployment.stores) store->crash(1h);
    ASSERT_TRUE(run.run_until_gone(1));
    segments.push_back(run.deployment.application.hosts()[1].segments.at(0));
  }
  EXPECT_THAT([&] { salvage::complete_log("", segments); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("different runs")));
}

// Host 1 is given back before any aggregator has started.
TEST(Segment, WithoutTheRunsClockLiesBesideTheOthersWhateverItsCalendarSays) {
  for (const Time error : {-5h, 0h, 5h}) {
    NamedRun run(0, scenario_in_ticks(2, 2, 30s, [](Program& program) {
                   program.parts[1].ends_at = 2s;
                   program.stays[1].end = Stay::End::kGivenBack;
                 }));
    run.deployment.application.hosts()[1].clock.calendar_ahead += error;
    for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(12s);
    EXPECT_EQ(run.finish().gap_steps, 0) << error / 1h;
    EXPECT_TRUE(run.trace().rests_on_calendars());
  }
}

TEST(Segment, WithoutTheRunsClockKeepsALaterAgentFromPlacingItsRingsElsewhere) {
  NamedRun run(
      0, scenario_in_ticks(2, 2, 40s, [](Program& program) { program.parts[1].ends_at = 3s; }));
  run.deployment.application.hosts()[1].clock.calendar_ahead += 15360ms;
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(13s);
  Machine& agent = *run.deployment.agents[1];
  run.world.run_until(3500ms);
  agent.request_stop();
  run.world.run_until(12s);
  agent.crash(1h);
  ASSERT_TRUE(run.world.run_until(
      1min, [&] { return run.deployment.run_history.owed().settled_steps > 0; }));
  agent.revive();
  restart_aggregators(run.deployment);
  // The ticks are out of step, as the trace says. They must still add up to the rank's life.
  const std::string log = run.deployment.finish_run();
  EXPECT_TRUE(run.trace().rests_on_calendars());
  EXPECT_EQ(
      check_trace(log, run.scenario, run.deployment.application, {.held_messages = true}).gap_steps,
      0);
}

TEST(Segment, ReachesStoresThatComeBackInItsAgentsLastSecond) {
  NamedRun run(0, host_far_ahead());
  run.world.run_until(4s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(30s);
  for (Machine* store : run.deployment.stores) store->crash(1h);
  const Host& host = run.deployment.application.hosts()[1];
  ASSERT_TRUE(run.world.run_until(20s, [&] { return host.asked_at.has_value(); }));
  run.world.run_until(*host.asked_at + 6500ms);
  for (Machine* store : run.deployment.stores) store->revive();
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, IsMadeUnaskedWhenAHostsRanksHaveAllEnded) {
  Scenario scenario = host_far_ahead();
  scenario.adapt = [adapt = scenario.adapt](Program& program) {
    adapt(program);
    program.stays[1] = {};
  };
  NamedRun run(0, scenario);
  run.world.run_until(15s);
  run.deployment.agents[1]->remove();
  restart_aggregators(run.deployment);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

TEST(Segment, KeepsAnEndThatASpentBudgetHasNoRoomFor) {
  Scenario scenario = host_far_ahead();
  scenario.short_of_budget = true;
  scenario.settings.budget_bytes = 700;
  scenario.settings.block_steps = 2;
  scenario.settings.expected_steps = 2;
  NamedRun run(0, scenario);
  ASSERT_TRUE(run.run_until_gone(1));
  run.world.run_until(150s);
  restart_aggregators(run.deployment);
  run.deployment.finish_run();
  EXPECT_EQ(run.trace().state(), "finished");
  EXPECT_EQ(run.trace().windows().back().gap->cause, format::Gap::BUDGET);
}

TEST(Segment, GoesFromAStoreThatWasOutUntilTheRunHadEnded) {
  NamedRun run(0, host_far_ahead());
  ASSERT_TRUE(run.run_until_gone(1));
  run.deployment.stores[2]->crash(200s);
  run.finish();
  EXPECT_EQ(stores_with_segments(run.deployment), 1);
  run.world.run_until(240s);
  EXPECT_EQ(stores_with_segments(run.deployment), 0);
}

TEST(Segment, LeavesTheLogsHalfOfAQuotaThatTheFreeBytesDoNotShow) {
  struct DiskWithQuota : MemoryDisk {
    using MemoryDisk::MemoryDisk;
    bool has_room(const std::string&, uint64_t bytes) override { return bytes <= left; }
    uint64_t left = 100'000;
  };
  NamedRun run(0, host_far_ahead());
  run.world.run_until(30s);
  DiskWithQuota disk(run.world.random);
  disk.restore(run.deployment.stores[0]->disk->image());
  for (const std::string& file : disk.list("segments")) disk.remove("segments/" + file);
  const store::SegmentRoom::Logs logs{
      {"tide", store::RunFiles(disk, "tide").load().state.committed()}};
  store::SegmentRoom room(disk);
  const auto fill = [&] {
    for (; disk.left > 0; disk.left -= 1000)
      room.write(fmt::format("segments/{}", disk.left), std::string(1000, 'x'), logs);
  };
  EXPECT_THROW(fill(), Error);
  EXPECT_EQ(disk.left, 50'000);
}

// Unread is not absent. The new aggregators need the segment, and no store can give it for a
// minute.
TEST(Segment, IsAwaitedWhileEveryReadOfItFailsOrIsSlow) {
  for (const bool is_slow : {false, true}) {
    NamedRun run(0, host_far_ahead());
    ASSERT_TRUE(run.run_until_gone(1));
    const auto hinder = [&](bool on) {
      for (Machine* store : run.deployment.stores) {
        store->disk->fails_on_segments = on && !is_slow;
        store->work_takes = on && is_slow ? 3s : 0s;
      }
    };
    hinder(true);
    restart_aggregators(run.deployment);
    run.world.run_until(run.world.now() + 1min);
    hinder(false);
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps) << is_slow;
  }
}

// The log has the end of host 1's rank, so none runs when the new root turns to ticks.
TEST(Segment, IsAwaitedThoughAllRanksHaveEndedAndTheScheduleChanges) {
  Scenario scenario = plain_scenario(3, 2);
  scenario.phases = {{Phase::Gait::kUnequal, 6500ms}};
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) {
      if (part.host == 1) part.ends_at = 2s;
    }
    program.stays[1] = {Stay::End::kGivenBack, 1s};
  };
  NamedRun run(0, scenario);
  ASSERT_TRUE(run.run_until_gone(1));
  for (Machine* store : run.deployment.stores) store->disk->fails_on_segments = true;
  restart_aggregators(run.deployment);
  run.world.run_until(1min);
  for (Machine* store : run.deployment.stores) store->disk->fails_on_segments = false;
  EXPECT_EQ(run.finish().gap_steps, 0);
}

// Its rings are the older ones, and the run's own host is not heard at first.
TEST(Segment, ThatASecondJobOfTheSameNameLeftOnTheStoresIsNotRead) {
  NamedRun other(1, host_far_ahead());
  ASSERT_TRUE(other.run_until_gone(1));
  MemoryDisk::Image segments = other.deployment.stores[0]->disk->image();
  std::erase_if(segments, [](const auto& file) { return !file.first.starts_with("segments/"); });
  ASSERT_FALSE(segments.empty());

  NamedRun run(0, host_far_ahead());
  for (Host& host : run.deployment.application.hosts()) host.clock.calendar_ahead += 24h;
  for (Machine* store : run.deployment.stores) store->disk->restore(segments);
  run.deployment.agents[1]->crash(30s);
  EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
}

// Host 1 leaves its rows on the stores while no aggregator runs.
MemoryDisk::Image segments_of_an_attempt() {
  NamedRun attempt(1, host_far_ahead());
  for (Machine* aggregator : attempt.deployment.aggregators) aggregator->remove();
  EXPECT_TRUE(attempt.run_until_gone(1));
  MemoryDisk::Image segments = attempt.deployment.stores[0]->disk->image();
  std::erase_if(segments, [](const auto& file) { return !file.first.starts_with("segments/"); });
  EXPECT_FALSE(segments.empty());
  return segments;
}

TEST(Segment, OfAnEarlierAttemptDoesNotStandInForALateHostWhateverTheCalendarsSay) {
  for (const Time ahead : {Time(1s), Time(24h)}) {
    const MemoryDisk::Image segments = segments_of_an_attempt();
    Scenario scenario = host_far_ahead();
    scenario.adapt = [adapt = scenario.adapt](Program& program) {
      adapt(program);
      for (Part& part : program.parts) part.starts_at = 1s;
    };
    NamedRun run(0, scenario);
    for (Host& host : run.deployment.application.hosts()) host.clock.calendar_ahead += ahead;
    for (Machine* store : run.deployment.stores) store->disk->restore(segments);
    run.deployment.agents[1]->crash(2min);
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps);
  }
}

// Half a ring fills, and the run is told to end, while the retry's own host is still away.
TEST(Segment, OfAnEarlierAttemptIsNeverTakenAndStays) {
  const MemoryDisk::Image segments = segments_of_an_attempt();
  Scenario scenario = host_far_ahead();
  scenario.ring_rows = 1000;
  scenario.adapt = [](Program& program) {
    for (Part& part : program.parts) part.starts_at = 1s;
  };
  NamedRun run(0, scenario);
  for (Host& host : run.deployment.application.hosts()) host.clock.calendar_ahead += 1h;
  for (Machine* store : run.deployment.stores) store->disk->restore(segments);
  run.deployment.agents[1]->remove();
  run.world.run_until(3min);
  tree::wire::Ask ask;
  ask.set_end_run(true);
  run.deployment.start_asking(ask);
  run.world.run_until(5min);
  EXPECT_TRUE(run.trace().ended());
  EXPECT_EQ(run.trace().block_count(), 0);
  for (const auto& [path, bytes] : segments)
    EXPECT_EQ(run.deployment.stores[0]->disk->durable(path), bytes);
}

// The first host has gone before the second one's rank begins.
TEST(Segment, FromBeforeTheLaunchIsTakenAtTheUsersWord) {
  for (const uint32_t ring_rows : {600, 4096}) {
    Scenario scenario = host_far_ahead();
    scenario.settings.takes_earlier_rows = true;
    scenario.ring_rows = ring_rows;
    scenario.settings.deadline_seconds = 200;
    scenario.adapt = [adapt = scenario.adapt](Program& program) {
      adapt(program);
      program.parts[0].starts_at = 30s;
    };
    NamedRun run(0, scenario);
    for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(20s);
    run.world.run_until(5min);
    EXPECT_EQ(run.finish().saved_steps, run.scenario.steps) << ring_rows;
  }
}

// The root gives up on host 1, which is heard again while the aggregators still linger.
TEST(Segment, StaysIfTheRootGaveUpOnItsStepsAndTheLateHostAddsItsOwn) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 50;
  scenario.settings.deadline_seconds = 30;
  NamedRun run(0, scenario);
  run.world.run_until(3s);
  run.deployment.agents[1]->crash(1h);
  const auto log =
      format::open_memory_log(std::make_shared<std::string>(run.deployment.finish_run()));
  EXPECT_TRUE(run.trace().end()->may_lack_rows());
  run.deployment.agents[1]->revive();
  run.world.run_until(run.world.now() + 1min);
  for (Machine* store : run.deployment.stores) {
    salvage::KeptRows rows;
    for (const auto& [path, bytes] : store->disk->image()) {
      if (path.starts_with("segments/")) rows.add(rows.hold(bytes), path);
    }
    EXPECT_THAT([&] { salvage::require_rows_in(*log, [&] { return rows; }); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("whose rows were kept")));
  }
}

TEST(Salvage, SavesARunWhoseAggregatorsDiedBeforeItsFirstRecord) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 50;
  scenario.adapt = [](Program& program) {
    for (const uint32_t host : {0, 1}) program.stays[host] = {Stay::End::kGivenBack, 1s};
  };
  NamedRun run(0, scenario);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->remove();
  ASSERT_TRUE(run.run_until_gone(0) && run.run_until_gone(1));
  ASSERT_TRUE(run.deployment.run_history.log().empty());
  EXPECT_EQ(run.check(run.deployment.salvage()).saved_steps, scenario.steps);
}

TEST(Salvage, FindsKeptRowsThatARootGaveUp) {
  Scenario scenario = plain_scenario(2, 2);
  scenario.steps = 50;
  scenario.settings.deadline_seconds = 30;
  NamedRun run(0, scenario);
  run.world.run_until(3s);
  run.deployment.agents[1]->remove();
  run.world.run_until(15s);
  segment::Origin origin;
  origin.set_run("tide");
  origin.set_identity(run.trace().header().identity());
  const std::array segments{run.deployment.application.seal_rings(0, origin),
                            run.deployment.application.seal_rings(1, origin)};
  const auto log =
      format::open_memory_log(std::make_shared<std::string>(run.deployment.finish_run()));
  salvage::KeptRows rows;
  rows.add(rows.hold(segments[0]), "host 0");
  EXPECT_NO_THROW(salvage::require_rows_in(*log, [&] { return rows; }));
  rows.add(rows.hold(segments[1]), "host 1");
  EXPECT_THROW(salvage::require_rows_in(*log, [&] { return rows; }), Error);
}

// A batch system kills what is left of a host 30 s after the signal.
TEST(Segment, IsOnDiskBeforeAJobsHostIsTakenBack) {
  World world(0, NamedRun::logs());
  Scenario scenario = host_far_ahead();
  scenario.adapt = [](Program& program) { program.parts[1].step_time = 10ms; };
  Job job(world, scenario, /*spare_hosts=*/3);
  world.run_until(30s);
  const auto host = std::ranges::find(job.hosts, 1, &JobHost::ring_host);
  EXPECT_FALSE(host->has_kept_rows);
  host->supervisor->request_stop();
  EXPECT_TRUE(world.run_until(60s, [&] { return host->has_kept_rows; }));
}

// The aggregators are killed for good at some moment, and the program goes on to its
// end. The trace must be as true as any other, and the same each time.
void salvage_seed(uint64_t seed, bool timed, uint64_t& salvaged_steps) {
  World world(seed, NamedRun::logs());
  const Scenario scenario = Scenario::draw(world.random, {.timed = timed});
  if (scenario.patient || scenario.loses_host) return;
  SCOPED_TRACE(fmt::format("seed {}: {}", seed, scenario.describe()));
  Deployment deployment(world, scenario);
  deployment.rivals_active = false;
  world.run_until(world.random.between(0s, scenario.length()));
  // Rings that never learn the run's clock are placed by their calendars, which are hours apart.
  const auto has_followed = [](const Process& process) { return process.followed_at < 1h; };
  if (timed && !std::ranges::all_of(deployment.application.processes(), has_followed)) return;
  for (Machine* aggregator : deployment.aggregators) aggregator->remove();
  world.run_until(world.now() + scenario.length() + 1min,
                  [&] { return deployment.application.stopped(); });
  world.run_until(world.now() + 10s);

  if (deployment.run_history.ended()) return;
  const std::string log = deployment.salvage();
  EXPECT_TRUE(log == deployment.salvage());
  try {
    salvaged_steps +=
        check_trace(log, scenario, deployment.application, {.ended_at = world.now()}).saved_steps;
  } catch (const std::exception& violation) {
    ADD_FAILURE() << violation.what();
  }
}

TEST(Salvage, GivesTheRunItsTrueLengthThoughNoHostHeardItsClockAndCalendarsAreHoursApart) {
  Scenario scenario = scenario_in_ticks(4, 4, 13s, [](Program&) {});
  scenario.calendars_agree = false;
  NamedRun run(0, scenario);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->remove();
  run.world.run_until(20s);
  const query::Trace trace(
      format::open_memory_log(std::make_shared<std::string>(run.deployment.salvage())));
  EXPECT_NEAR(Time(trace.elapsed_ns()) / 1.0s, 13, 1);
}

TEST(Salvage, CompletesAnyRunFromAnyMoment) {
  spdlog::set_level(NamedRun::logs() ? spdlog::level::debug : spdlog::level::off);
  const char* const more = std::getenv("LAGGARD_SALVAGE_SEEDS");
  const uint64_t seeds = more != nullptr ? std::stoul(more) : 100;
  for (const bool timed : {false, true}) {
    uint64_t salvaged_steps = 0;
    for (uint64_t seed = 0; seed < seeds; ++seed) salvage_seed(seed, timed, salvaged_steps);
    EXPECT_GT(salvaged_steps, 10 * seeds);
  }
}

}  // namespace
}  // namespace laggard::sim
