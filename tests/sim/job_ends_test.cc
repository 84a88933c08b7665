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

}  // namespace
}  // namespace laggard::sim
