// A job must not take hosts that are only cut off for ones whose ranks have ended.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/job.h"
#include "sim/named_run.h"

namespace laggard::sim {
namespace {

// The coordinator is gone, and the hosts whose ranks have finished are the first to be heard again.
TEST(JobEnd, WaitsForTheLastHostOfAHealedCut) {
  spdlog::set_level(spdlog::level::off);
  for (uint32_t running = 0; running < 3; ++running) {
    SCOPED_TRACE(running);
    Scenario scenario = plain_scenario(3, 3);
    scenario.steps = 100s / scenario.step_time;
    scenario.adapt = [running](Program& program) {
      for (Part& part : program.parts) {
        if (part.host != running) part.ends_at = 12s;
      }
    };
    World world(running, false);
    Job job(world, scenario, 0);
    world.run_until(15s);
    job.head.destroy();
    const Time healed_at = world.now() + launch::kEndsWithoutCoordinator + 10s;
    for (JobHost& host : job.hosts)
      host.cut_until = healed_at + (host.ring_host == running ? 4s : 0s);

    ASSERT_TRUE(world.run_until(5min, [&] { return job.application.stopped(); }));
    EXPECT_FALSE(job.assignment()->ending());
    ASSERT_TRUE(world.run_until(5min, [&] { return job.written_at.has_value(); }));
    EXPECT_EQ(check_trace(job.longest_log(), scenario, job.application, {world.now()}).saved_steps,
              scenario.steps);
  }
}

TEST(JobEnd, IsWrittenFromKeptRowsByAHostThatHasLostTheCoordinatorAndTwoStores) {
  spdlog::set_level(spdlog::level::off);
  Scenario scenario = plain_scenario(1, 1);
  scenario.steps = 60s / scenario.step_time;
  World world(0, false);
  Job job(world, scenario, 2);
  world.run_until(20s);
  for (JobHost* host : {&job.head, &job.hosts[1], &job.hosts[2]}) host->destroy();
  ASSERT_TRUE(world.run_until(5min, [&] { return job.application.stopped(); }));
  EXPECT_FALSE(job.written_at);
  EXPECT_TRUE(world.run_until(world.now() + launch::kLatestReturn, [&] {
    return job.written_at && job.hosts[0].processes().size() == 1;
  }));
}

TEST(JobEnd, NamesAStoreToKeepThoughTheHostsHearOfItBeforeTheCoordinator) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = plain_scenario(2, 2);
    scenario.steps = 8s / scenario.step_time;
    World world(seed, false);
    Job job(world, scenario, 2);
    job.outcome.set_verified(true);
    // The stores' answers to the coordinator are lost until a moment after the hosts know.
    Time heard_from = 1h;
    world.is_severed = [&](const Machine& from, const Machine& to) {
      return from.disk && &to == job.head.supervisor && world.now() < heard_from;
    };
    ASSERT_TRUE(
        world.run_until(1min, [&] { return job.assignment() && job.assignment()->ended(); }));
    heard_from = world.now() + 1s;
    ASSERT_TRUE(world.run_until(2min, [&] { return job.assignment()->has_outcome(); }));
    EXPECT_NE(job.assignment()->outcome().kept_store(), "");
  }
}

// It falls silent before it has told of its rings, and is back only when the trace is written.
TEST(JobEnd, AwaitsTheRowsOfAHostThatNeverToldOfItsRings) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = plain_scenario(3, 3);
    scenario.steps = 15s / scenario.step_time;
    World world(seed, false);
    Job job(world, scenario, 0);
    JobHost& late = job.hosts[seed % 3];
    late.rings_appear_at = 11s;
    world.run_until(seed % 2 == 0 ? 3s : 10s);  // Before the assignment, or after it.
    const Time back_at = 65s;
    for (Machine* process : late.processes()) process->pause(back_at - world.now());
    ASSERT_TRUE(world.run_until(1min, [&] { return job.application.stopped(); }));
    job.coordinator()->on_application_end();
    ASSERT_TRUE(world.run_until(back_at, [&] { return job.coordinator()->over(); }));
    EXPECT_EQ(job.coordinator()->hosts_with_unsaved_rows(), std::vector{late.name});

    EXPECT_TRUE(world.run_until(
        back_at + 5s, [&] { return job.coordinator()->hosts_with_unsaved_rows().empty(); }));
    EXPECT_TRUE(late.has_kept_rows);
    EXPECT_TRUE(world.run_until(3min, [&] { return late.has_left(); }));
  }
}

// A launch that rests looks at its reports only on a long beat, and they may be old by then.
TEST(JobEnd, CountsFromABriefWordOfARunningHostBetweenTwoCuts) {
  spdlog::set_level(spdlog::level::off);
  for (Time at = 20s; at < 30s; at += 2s) {
    Scenario scenario = plain_scenario(3, 3);
    scenario.steps = 100s / scenario.step_time;
    scenario.settings.least_resting_ranks = 1;
    scenario.adapt = [](Program& program) {
      program.parts[1].ends_at = program.parts[2].ends_at = 12s;
    };
    World world(0, false);
    Job job(world, scenario, 0);
    world.run_until(at);
    job.head.destroy();
    job.hosts[0].cut_until = at + 25s;
    world.run_until(at + 27s);
    job.hosts[0].cut_until = at + 60s;
    for (const uint32_t host : {1, 2}) {
      for (Machine* process : job.hosts[host].processes()) process->pause(16s);
    }
    world.run_until(at + 65s);
    EXPECT_FALSE(job.assignment()->ending()) << at / 1s;
  }
}

}  // namespace
}  // namespace laggard::sim
