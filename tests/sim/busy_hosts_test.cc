// A job with a rank on every host and no spare one, shaped as with 128 ranks on each: eight hosts
// share a leaf. It gives the load of each kind's busiest process, and when the supervisors wake.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "sim/job.h"
#include "sim/trace_check.h"

namespace laggard::sim {
namespace {

constexpr uint32_t kHostsOfALeaf = 8;
constexpr Time kStart = 40s;
constexpr Time kTwoBlocks = 128s;

Scenario scenario_for(uint32_t hosts) {
  Scenario scenario;
  scenario.ranks = scenario.hosts = hosts;
  scenario.ranks_in_order = true;
  scenario.aggregators = (hosts + kHostsOfALeaf - 1) / kHostsOfALeaf + 1;
  scenario.settings.tile_ranks = kHostsOfALeaf;
  scenario.step_time = 1s;
  scenario.steps = 200;
  scenario.ring_rows = 4096;
  return scenario;
}

// Of the messages that a process takes.
struct Load {
  double messages = 0;
  double bytes = 0;
  Time time{};
};

struct BusyJob {
  explicit BusyJob(uint32_t hosts) : world(hosts, false), scenario(scenario_for(hosts)) {
    spdlog::set_level(spdlog::level::off);
  }

  std::string kind_of(const Machine& machine) const {
    const auto host = job.host_of.find(&machine);
    if (host == job.host_of.end()) return "reader";
    if (host->second == &job.head) return "coordinator";
    if (host->second->supervisor == &machine) return "supervisor";
    if (machine.address().ends_with("agent")) return "agent";
    return machine.disk ? "store" : "aggregator";
  }

  // By kind, the most that one process has in a second.
  std::map<std::string, Load> busiest_over(Time length) {
    std::map<size_t, Load> loads;
    world.on_delivery = [&](const Delivery& delivery) {
      loads[delivery.machine].messages += 1;
      loads[delivery.machine].bytes += delivery.message->size();
    };
    for (Machine& machine : world.machines()) machine.time_taken = {};
    world.run_until(world.now() + length);
    world.on_delivery = nullptr;
    std::map<std::string, Load> busiest;
    const int64_t seconds = length / 1s;
    for (const auto& [id, load] : loads) {
      const Machine& machine = world.machines()[id];
      Load& most = busiest[kind_of(machine)];
      most = {std::max(most.messages, load.messages / seconds),
              std::max(most.bytes, load.bytes / seconds),
              std::max(most.time, machine.time_taken / seconds)};
    }
    return busiest;
  }

  World world;
  const Scenario scenario;
  Job job{world, scenario, 0};
};

TEST(BusyHosts, BringNoProcessTwiceTheMessagesWhenTheyAreFourTimesAsMany) {
  const auto busiest = [](uint32_t hosts) {
    BusyJob run(hosts);
    run.world.run_until(kStart);
    return run.busiest_over(kTwoBlocks / 2);
  };
  const auto few = busiest(160);
  for (const auto& [kind, load] : busiest(640))
    EXPECT_LT(load.messages, 2 * few.at(kind).messages) << kind;
}

TEST(BusyHosts, EachGetAsLittleFromTheCoordinatorWhenTheyAreFourTimesAsMany) {
  const auto bytes_for_each = [](uint32_t hosts) {
    BusyJob run(hosts);
    double bytes = 0;
    run.world.on_delivery = [&](const Delivery& delivery) {
      const auto message = launch::open_message(delivery.service, *delivery.message);
      if (message && message->has_welcome()) bytes += delivery.message->size();
    };
    run.world.run_until(kStart);
    EXPECT_EQ(run.job.starts.size(), hosts + run.scenario.aggregators + launch::kStores);
    return bytes / hosts;
  };
  EXPECT_LT(bytes_for_each(640), 1.25 * bytes_for_each(160));
}

TEST(BusyHosts, HaveSupervisorsThatSpeakOnlyOnTheAgentsBeat) {
  BusyJob run(100);
  run.world.run_until(kStart);
  std::optional<Time> clock_ahead;
  std::set<int64_t> moments;
  run.world.on_delivery = [&](const Delivery& delivery) {
    if (const auto message =
            tree::open_message(delivery.service, *delivery.message, run.job.history.run());
        message && message->has_heartbeat()) {
      clock_ahead = Time(message->run_clock_ns()) - delivery.at;
    }
    if (delivery.service != net::Service::kLaunch || !clock_ahead) return;
    // The simulation's ticks are not exact.
    const Time at = delivery.at + *clock_ahead + launch::kHostTick;
    EXPECT_LT(at % tree::kLongBeat, 3 * launch::kHostTick);
    moments.insert(at / tree::kLongBeat);
  };
  run.world.run_until(kStart + 5 * tree::kLongBeat);
  EXPECT_GE(moments.size(), 4);
}

TEST(BusyHosts, LoseNoStepAndRestartNobodyThoughSomeJoinLateAndFirstPacketsTakeSeconds) {
  BusyJob run(200);
  World& world = run.world;
  world.weather.slowest_opening = 3s;
  for (JobHost& host : run.job.hosts) {
    if (world.random.one_in(10)) host.cut_until = world.random.between(0s, 30s);
  }
  const auto holder_of = [&](uint32_t place) -> Machine& {
    return *std::ranges::find(world.machines(),
                              launch::holder_of(*run.job.assignment(), place).address(),
                              &Machine::address);
  };
  // As the second block closes, a store, the first root and a tenth of the leaves stop for good.
  world.run_until(128s);
  holder_of(0).pause(1h);
  for (uint32_t index = 0; index < run.scenario.aggregators; index += 10)
    holder_of(launch::kStores + index).pause(1h);
  ASSERT_TRUE(world.run_until(5min, [&] { return run.job.history.ended(); }));
  EXPECT_EQ(check_trace(run.job.longest_log(), run.scenario, run.job.application, {world.now()})
                .saved_steps,
            run.scenario.steps);
  for (const auto& [address, starts] : run.job.starts) EXPECT_EQ(starts, 1) << address;
  EXPECT_EQ(launch::plan_of(*run.job.assignment()).moves_size(), 4);
}

// For the figures, which take minutes.
class BusyHostsFigures : public testing::TestWithParam<uint32_t> {};

TEST_P(BusyHostsFigures, DISABLED_Print) {
  BusyJob run(GetParam());
  run.world.times_events = true;
  for (const auto& [phase, length] : {std::pair("start", kStart), std::pair("calm", kTwoBlocks)}) {
    for (const auto& [kind, load] : run.busiest_over(length)) {
      fmt::print(
          "{:6} hosts, {:5} {:11} takes {:7.2f} messages, {:8.0f} bytes and {:6} us a second\n",
          GetParam(), phase, kind, load.messages, load.bytes, load.time / 1us);
    }
  }
  EXPECT_GE(run.job.history.owed().settled_steps, 128);
}

INSTANTIATE_TEST_SUITE_P(Job, BusyHostsFigures, testing::Values(100, 1'000, 10'000));

}  // namespace
}  // namespace laggard::sim
