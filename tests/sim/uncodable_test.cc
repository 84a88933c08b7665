// A step that the encoder fails on, however often it is tried, must cost that step and no other.
#include <gtest/gtest.h>

#include <set>

#include "format/file_log.h"
#include "query/trace.h"
#include "sim/deployment.h"
#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

constexpr uint64_t kBadStep = 13;

TEST(Root, MarksAStepThatCannotBeCodedAndGoesOn) {
  World world(1, false);
  Scenario scenario;
  scenario.ranks = 4;
  scenario.aggregators = 2;
  scenario.ring_rows = 100;
  scenario.steps = 30;
  scenario.step_time = 200ms;
  scenario.tick = 50ms;
  scenario.piece_bytes = 1'000'000;
  scenario.settings.tile_ranks = 2;
  scenario.settings.block_steps = 8;
  Deployment deployment(world, scenario);
  // A leaf whose encoder has thrown answers with no outcome.
  std::set<uint64_t> doomed_jobs;
  world.tamper = [&](net::Service service, net::Bytes& bytes) {
    auto message = tree::open_message(service, *bytes, deployment.cluster.run);
    if (!message) return;
    const tree::wire::Task& task = message->task();
    if (task.has_encode() && task.block().first_step() <= kBadStep && kBadStep < task.end_step()) {
      doomed_jobs.insert(task.job());
    }
    if (!message->has_result() || !doomed_jobs.contains(message->result().job())) return;
    message->mutable_result()->clear_outcome();
    bytes = net::serialize(*message);
  };
  ASSERT_TRUE(world.run_until(60s, [&] { return deployment.run_history.ended(); }));

  const query::Trace trace(
      format::open_memory_log(std::make_shared<std::string>(deployment.run_history.log())));
  ASSERT_EQ(trace.windows().size(), scenario.steps);
  for (const query::Window& window : trace.windows()) {
    EXPECT_EQ(window.saved() ? "saved" : window.gap->reason(),
              window.steps.first == kBadStep ? "uncodable" : "saved");
  }
}

}  // namespace
}  // namespace laggard::sim
