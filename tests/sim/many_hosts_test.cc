// A job of many hosts, whose only ranks are at the bottom of the supervisors' tree. No supervisor
// may hear more than in a small job, and the tree must outlast the loss of its hosts.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/job.h"
#include "sim/trace_check.h"

namespace laggard::sim {
namespace {

constexpr Time kTimeToRepair = 45s;
constexpr Time kKillWait = 30s;

Scenario scenario_for(uint32_t hosts) {
  Scenario scenario;
  scenario.ranks = scenario.hosts = 2;
  scenario.aggregators = hosts / 16 + 1;  // As with 128 ranks on each.
  scenario.step_time = 1s;
  scenario.steps = scenario.ring_rows = 130;
  return scenario;
}

class ManyHosts : public testing::TestWithParam<uint32_t> {
 public:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

 protected:
  // Of the supervisors and the coordinator, the most messages that one gets in a second.
  double busiest_over(Time length) {
    std::vector<uint64_t> messages(world.machines().size());
    world.on_delivery = [&](const Delivery& delivery) { ++messages.at(delivery.machine); };
    world.run_until(world.now() + length);
    world.on_delivery = nullptr;
    uint64_t most = messages[job.head.supervisor->id()];
    for (const JobHost& host : job.hosts) most = std::max(most, messages[host.supervisor->id()]);
    return most / (length / 1.0s);
  }

  World world{GetParam(), false};
  const Scenario scenario = scenario_for(GetParam());
  Job job{world, scenario, GetParam() - scenario.hosts};
};

TEST_P(ManyHosts, NoneHearsFromAllAndAnyMayBeLost) {
  // Asking takes long with so many hosts.
  const auto is_repaired = [&] { return world.now() % 5s == 0s && job.is_repaired(); };
  ASSERT_TRUE(world.run_until(15s, is_repaired));
  world.run_until(30s);
  EXPECT_LT(busiest_over(24s), 8);

  job.head.destroy();
  for (JobHost& host : job.hosts) {
    const auto holds = [&](uint32_t store) {
      return job.first_assignment->stores(store).host() == host.name;
    };
    if (holds(0) || (!host.ring_host && !holds(1) && !holds(2) && world.random.one_in(10)))
      host.destroy();
  }
  ASSERT_TRUE(world.run_until(world.now() + kTimeToRepair, is_repaired));

  world.run_until(10min, [&] { return job.application.stopped(); });
  for (JobHost& host : job.hosts) host.supervisor->request_stop();
  ASSERT_TRUE(world.run_until(world.now() + kKillWait, [&] { return job.written_at.has_value(); }));
  EXPECT_EQ(check_trace(job.longest_log(), scenario, job.application, {world.now()}).saved_steps,
            scenario.steps);
  EXPECT_TRUE(world.run_until(world.now() + kKillWait, [&] {
    return std::ranges::all_of(
        job.hosts, [](const JobHost& host) { return host.destroyed || host.has_left(); });
  }));
}

TEST(ManyHostsMoves, CostEachHostNoMoreInALargerJob) {
  spdlog::set_level(spdlog::level::off);
  const auto largest_message = [](uint32_t hosts) {
    World world(hosts, false);
    const Scenario scenario = scenario_for(hosts);
    Job job(world, scenario, hosts - scenario.hosts);
    world.run_until(15s);
    size_t bytes = 0;
    world.on_delivery = [&](const Delivery& delivery) {
      const auto message = launch::open_message(delivery.service, *delivery.message);
      if (message && message->has_report()) bytes = std::max(bytes, delivery.message->size());
    };
    for (JobHost& host : job.hosts) {
      if (job.first_assignment->stores(0).host() == host.name) host.destroy();
    }
    EXPECT_TRUE(world.run_until(15s + kTimeToRepair,
                                [&] { return world.now() % 5s == 0s && job.is_repaired(); }));
    return bytes;
  };
  const size_t small = largest_message(100), large = largest_message(400);
  EXPECT_LT(large, small * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(Job, ManyHosts, testing::Values(100, 300));
// These take minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_Job, ManyHosts, testing::Values(1'000, 10'000));

}  // namespace
}  // namespace laggard::sim
