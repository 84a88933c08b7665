// Hosts of a job are lost one after another. Every block must be saved within 5 s of its last row,
// through the failover and the moves that follow it, and no role may be started twice.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/job.h"
#include "sim/trace_check.h"

namespace laggard::sim {
namespace {

constexpr Time kPromise = 5s;
constexpr Time kTimeToRepair = 45s;
constexpr Time kForGood = 1000h;
constexpr uint64_t kSeeds = 6;

struct Shape {
  uint32_t spare_hosts;
  uint32_t aggregators;
};

Scenario scenario_for(Random& random, uint32_t aggregators) {
  Scenario scenario;
  scenario.ranks = 8;
  scenario.hosts = 4;
  scenario.aggregators = aggregators;
  scenario.step_time = 250ms;
  scenario.steps = scenario.ring_rows = 1000;
  scenario.settings.tile_ranks = 2;
  scenario.settings.fan_in = 4;
  // A run that may rest does so between the longer ones.
  scenario.settings.block_steps = random.pick({2, 4, 32, 64});
  if (random.one_in(2)) scenario.settings.least_resting_ranks = 1;
  return scenario;
}

struct TimedJob {
  TimedJob(uint64_t seed, Shape shape)
      : world(seed, false),
        scenario(scenario_for(world.random, shape.aggregators)),
        job(world, scenario, shape.spare_hosts) {
    spdlog::set_level(spdlog::level::off);
    world.run_until(20s);
    job.application.on_release = [this, check = job.application.on_release](uint64_t step) {
      check(step);
      if (step <= released) return;
      // Blocks that were late may have been joined into one, whose first is what counts.
      const uint64_t last = std::min(step, released + scenario.settings.block_steps) - 1;
      if (released > 0) slowest = std::max(slowest, world.now() - ended_at(last));
      released = step;
    };
  }

  Time ended_at(uint64_t step) const {
    Time latest{};
    for (const Process& process : job.application.processes())
      latest = std::max(latest, process.steps.at(step).ended_at);
    return latest;
  }

  // Of the spare hosts, the one with the most roles.
  JobHost& busiest_spare() {
    return *std::ranges::max_element(job.hosts, {}, [](const JobHost& host) {
      return host.ring_host || host.destroyed ? 0 : host.processes().size();
    });
  }

  void lose(JobHost& host) {
    world.label_log("nemesis");
    spdlog::info("{} is lost", host.name);
    host.cut_until = world.now() + kForGood;
    if (world.random.one_in(3)) return host.destroy();
    host.destroyed = true;  // Nobody's connections tell them so.
    for (Machine* process : host.processes()) process->pause(kForGood);
  }

  bool has_left(const JobHost& host) const {
    const launch::wire::Assignment assignment = *job.assignment();
    for (uint32_t place = 0; place < launch::place_count(assignment); ++place) {
      if (launch::holder_of(assignment, place).host() == host.name) return false;
    }
    return job.is_repaired();
  }

  void expect_whole_trace_and_no_restart() {
    for (const auto& [address, starts] : job.starts) EXPECT_EQ(starts, 1) << address;
    ASSERT_TRUE(world.run_until(10min, [&] { return job.history.ended(); }));
    EXPECT_EQ(check_trace(job.longest_log(), scenario, job.application, {world.now()}).saved_steps,
              scenario.steps);
  }

  World world;
  const Scenario scenario;
  Job job;
  uint64_t released = 0;
  Time slowest{};
};

class LostHosts : public testing::TestWithParam<Shape> {};

TEST_P(LostHosts, DelayNoBlockForFiveSecondsAndRestartNobody) {
  Time slowest{};
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    TimedJob run(seed, GetParam());
    for (uint32_t loss = 0; loss < GetParam().spare_hosts; ++loss) {
      run.world.run_until(run.world.now() + run.world.random.between(2s, 10s));
      JobHost& host = run.busiest_spare();
      run.lose(host);
      ASSERT_TRUE(
          run.world.run_until(run.world.now() + kTimeToRepair, [&] { return run.has_left(host); }));
    }
    run.expect_whole_trace_and_no_restart();
    EXPECT_LT(run.slowest / 1.0s, kPromise / 1.0s);
    slowest = std::max(slowest, run.slowest);
  }
  RecordProperty("slowest_ms", slowest / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Job, LostHosts,
                         testing::Values(Shape{1, 4}, Shape{1, 16}, Shape{1, 17}, Shape{2, 2},
                                         Shape{2, 8}, Shape{3, 12}, Shape{5, 5}));

// No row can leave its host until three stores have met, so any host that is lost takes all along.
TEST(MovedRoles, AStoreWhoseHostNeverAnswersHoldsUpTheStartForOnlySeconds) {
  for (uint32_t store = 0; store < store::kStores; ++store) {
    World world(store, false);
    const Scenario scenario = scenario_for(world.random, 2);
    spdlog::set_level(spdlog::level::off);
    Job job(world, scenario, /*spare_hosts=*/1);
    ASSERT_TRUE(world.run_until(20s, [&] { return job.first_assignment.has_value(); }));
    const std::string& host = job.first_assignment->stores(static_cast<int>(store)).host();
    std::ranges::find(job.hosts, host, &JobHost::name)->cut_until = kForGood;
    const auto has_header = [&] { return !job.longest_log().empty(); };
    EXPECT_FALSE(world.run_until(world.now() + 2s, has_header)) << store;
    EXPECT_TRUE(world.run_until(world.now() + 6s, has_header)) << store;
    const launch::wire::Assignment assignment = *job.assignment();
    for (const launch::wire::Place& place : assignment.aggregators()) EXPECT_NE(place.host(), host);
  }
}

TEST(MovedRoles, AnAgentFindsAggregatorsThatAllMovedWhileItWasCutOff) {
  TimedJob run(1, {5, 2});
  JobHost& absent = run.job.hosts.front();
  absent.cut_until = run.world.now() + kForGood;
  for (const launch::wire::Place& place : run.job.first_assignment->aggregators()) {
    JobHost& host = *std::ranges::find(run.job.hosts, place.host(), &JobHost::name);
    run.lose(host);
    ASSERT_TRUE(
        run.world.run_until(run.world.now() + kTimeToRepair, [&] { return run.has_left(host); }));
  }
  absent.cut_until = {};
  run.expect_whole_trace_and_no_restart();
}

}  // namespace
}  // namespace laggard::sim
