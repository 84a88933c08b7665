// Two stores' places that are taken at the same moment must not block each other, whatever becomes
// of the hosts that took them.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/job.h"

namespace laggard::sim {
namespace {

constexpr Time kTimeToRepair = 45s;

// As an invitation does that has been long on its way.
void invite(Job& job, JobHost& host, uint32_t place) {
  launch::wire::Message message;
  message.set_launch(1);
  message.mutable_invitation()->set_place(place);
  message.mutable_invitation()->set_generation(launch::next_generation(*job.assignment(), place));
  host.supervisor->node()->on_message(job.head.name, net::Service::kLaunch,
                                      message.SerializeAsString());
}

TEST(Replacer, RivalsNeverBlockEachOther) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 30; ++seed) {
    World world(seed, false);
    Random& random = world.random;
    Scenario scenario;
    scenario.step_time = 1s;
    scenario.steps = scenario.ring_rows = 1000;
    Job job(world, scenario, 6);
    const auto is_repaired = [&] { return job.is_repaired(); };
    ASSERT_TRUE(world.run_until(15s, is_repaired));

    // The stores are on the spare hosts 1, 3 and 5.
    for (uint32_t place = 0; place < 2; ++place) {
      JobHost& host = job.hosts[4 + 2 * place];
      world.run_until(world.now() + random.pick<Time>({0s, random.spread(100us, 50ms)}));
      invite(job, host, place);
      if (random.one_in(2)) host.cut_until = world.now() + random.spread(10ms, 15s);
      world.after(random.spread(100us, 1s), [&host, dies = random.one_in(3)] {
        dies ? host.destroy() : host.kill_supervisor();
      });
    }
    world.run_until(world.now() + 16s);
    EXPECT_TRUE(world.run_until(world.now() + kTimeToRepair, is_repaired)) << "seed " << seed;
  }
}

TEST(Replacer, GivesAHostThatWasCutOffAStoreAgain) {
  spdlog::set_level(spdlog::level::off);
  for (uint32_t cut = 0; cut < 3; ++cut) {
    World world(cut, false);
    Scenario scenario;
    scenario.ranks = scenario.hosts = 3;
    scenario.step_time = 1s;
    scenario.steps = scenario.ring_rows = 1000;
    Job job(world, scenario, 0);
    const auto has_store = [&] {
      const launch::wire::Assignment assignment = *job.assignment();
      return std::ranges::count(assignment.stores(), job.hosts[cut].name,
                                &launch::wire::Place::host) > 0;
    };
    world.run_until(15s);
    job.hosts[cut].cut_until = 40s;
    world.run_until(40s);
    ASSERT_FALSE(has_store());
    EXPECT_TRUE(world.run_until(60s, [&] { return has_store() && job.is_repaired(); })) << cut;
  }
}

}  // namespace
}  // namespace laggard::sim
