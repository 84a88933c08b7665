// One host is never the only holder of rows that it has sent. Here no host is spare, and one is
// lost with its ranks late in a block.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "format/file_log.h"
#include "query/trace.h"
#include "sim/job.h"
#include "sim/named_run.h"
#include "sim/trace_check.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

constexpr uint32_t kHosts = 6;
constexpr uint32_t kRanksOnHost = 4;
constexpr uint64_t kSteps = 50;
// Its last rows had yet to be sent.
constexpr int64_t kMostStepsLost = 4;

struct Layout {
  uint32_t tile_ranks;
  bool ranks_in_order;
  uint32_t aggregators;  // Zero for the default.
};

Scenario scenario_for(Layout layout) {
  Scenario scenario;
  scenario.ranks = kHosts * kRanksOnHost;
  scenario.hosts = kHosts;
  scenario.aggregators = layout.aggregators;
  scenario.ranks_in_order = layout.ranks_in_order;
  scenario.step_time = 1s;
  scenario.steps = kSteps;
  scenario.ring_rows = 1000;
  scenario.settings.tile_ranks = layout.tile_ranks;
  return scenario;
}

constexpr Time kLostAt = 45s;

// Lets the job end, after its hosts have gone as its program says.
int64_t steps_saved_by(World& world, Job& job) {
  world.run_until(2min);
  job.coordinator()->on_application_end();
  EXPECT_TRUE(world.run_until(10min, [&] { return job.written_at.has_value(); }));
  const query::Trace trace(
      format::open_memory_log(std::make_shared<std::string>(job.longest_log())));
  return std::ranges::count_if(trace.windows(), &query::Window::saved);
}

void lose_each_in_turn(Layout layout, uint32_t hosts_in_rack) {
  spdlog::set_level(NamedRun::logs() ? spdlog::level::debug : spdlog::level::off);
  for (uint32_t lost = 0; lost < kHosts / hosts_in_rack; ++lost) {
    SCOPED_TRACE(lost);
    World world(lost, NamedRun::logs());
    Scenario scenario = scenario_for(layout);
    scenario.loses_host = true;
    scenario.adapt = [&](Program& program) {
      for (Stay& stay : program.stays) stay = {};
      std::fill_n(&program.stays[lost * hosts_in_rack], hosts_in_rack,
                  Stay{Stay::End::kLost, kLostAt});
    };
    Job job(world, scenario, 0,
            hosts_in_rack > 1 ? JobShape{.hosts_in_rack = hosts_in_rack} : JobShape{});
    job.application.on_leaving = [&](uint32_t host) {
      job.hosts[host].cut_until = 1000h;
      job.hosts[host].destroy();
    };
    EXPECT_GE(steps_saved_by(world, job), kLostAt / 1s - kMostStepsLost);
  }
}

class OwnLeaf : public testing::TestWithParam<Layout> {};

TEST_P(OwnLeaf, AnyOneHostTakesOnlyItsLastSteps) { lose_each_in_turn(GetParam(), 1); }
TEST_P(OwnLeaf, AnyOneRackTakesOnlyItsLastSteps) { lose_each_in_turn(GetParam(), 2); }

// One tile on all hosts, also with more aggregators; several, each on all hosts; several, each on
// its own hosts.
INSTANTIATE_TEST_SUITE_P(Job, OwnLeaf,
                         testing::Values(Layout{32, true, 0}, Layout{32, true, 4},
                                         Layout{32, true, 12}, Layout{8, false, 0},
                                         Layout{8, false, 12}, Layout{8, true, 0},
                                         Layout{4, true, 0}));

// The leaf's process dies as a host without an aggregator is lost. Its supervisor starts it again.
int64_t steps_saved_of_host_lost_with_leaf(Layout layout, uint32_t spare_hosts, uint64_t seed) {
  spdlog::set_level(NamedRun::logs() ? spdlog::level::debug : spdlog::level::off);
  World world(seed, NamedRun::logs());
  Scenario scenario = scenario_for(layout);
  scenario.loses_host = true;
  scenario.adapt = [&](Program& program) {
    for (Stay& stay : program.stays) stay = {};
    program.stays[0] = {Stay::End::kLost, kLostAt};
  };
  Job job(world, scenario, spare_hosts);
  Machine* leaf = nullptr;
  world.on_delivery = [&](const Delivery& delivery) {
    const auto message = tree::open_message(delivery.service, *delivery.message, job.history.run());
    if (message && message->has_rows() && message->rows().tile() == 0 &&
        !message->rows().is_spare())
      leaf = &world.machines()[delivery.machine];
  };
  job.application.on_leaving = [&](uint32_t host) {
    job.hosts[host].cut_until = 1000h;
    job.hosts[host].destroy();
    leaf->crash(seed % 2 == 0 ? 5s : 1s);
  };
  return steps_saved_by(world, job);
}

TEST(HostLostWithItsLeaf, TakesOnlyItsLastStepsOfARunOfOneTile) {
  for (const uint32_t spare_hosts : {0, 1, 3}) {
    for (uint64_t seed = 0; seed < 6; ++seed) {
      SCOPED_TRACE(fmt::format("{} spare hosts, seed {}", spare_hosts, seed));
      EXPECT_GE(steps_saved_of_host_lost_with_leaf({32, true, 0}, spare_hosts, seed),
                kLostAt / 1s - kMostStepsLost);
    }
  }
}

TEST(HostLostWithItsLeaf, IsExpectedToTakeTheBlockOfALargerRun) {
  EXPECT_EQ(steps_saved_of_host_lost_with_leaf({8, true, 0}, 0, 0), 0);
}

TEST(Leaves, KeepOffTheirTilesHostsThroughFailoversAndMoves) {
  spdlog::set_level(spdlog::level::off);
  World world(1, false);
  Scenario scenario = scenario_for({8, true, 0});
  scenario.steps = 400;
  scenario.settings.block_steps = 8;
  Job job(world, scenario, 0);
  int messages = 0;
  world.on_delivery = [&](const Delivery& delivery) {
    const auto message = tree::open_message(delivery.service, *delivery.message, job.history.run());
    if (!message || !message->has_rows()) return;
    ++messages;
    const JobHost& receiver = *job.host_of.at(&world.machines()[delivery.machine]);
    for (const uint32_t rank : job.application.hosts()[receiver.ring_host.value()].ranks)
      ASSERT_NE(rank / 8, message->rows().tile()) << receiver.name << " at " << world.now() / 1ms;
  };
  world.run_until(20s);
  for (const launch::wire::Place& place : job.first_assignment->aggregators()) {
    std::ranges::find(world.machines(), place.address(), &Machine::address)->pause(1000h);
    world.run_until(world.now() + 1min);
  }
  const launch::wire::Assignment last = job.assignment().value();
  for (const launch::wire::Place& place : last.aggregators()) EXPECT_GT(place.generation(), 0U);
  EXPECT_GT(messages, 0);
  ASSERT_TRUE(world.run_until(10min, [&] { return job.history.ended(); }));
  EXPECT_EQ(check_trace(job.longest_log(), scenario, job.application, {world.now()}).saved_steps,
            scenario.steps);
}

}  // namespace
}  // namespace laggard::sim
