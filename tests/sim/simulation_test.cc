// Shows that a seed replays exactly, and that the checkers notice what they are there for.
#include "sim/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/violation.h"

namespace laggard::sim {
namespace {

using testing::HasSubstr;

// What the first of some seeds to break a promise says.
std::string first_violation(const Sabotage& sabotage, const Choices& chosen = {}) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    try {
      simulate(seed, chosen, sabotage);
    } catch (const Violation& violation) {
      return violation.what();
    }
  }
  return "";
}

Sabotage change_lives(const std::function<void(Process&)>& change) {
  const auto before_checks = [change](Deployment& deployment) {
    std::ranges::for_each(deployment.application.processes(), change);
  };
  return {nullptr, before_checks};
}

Sabotage change_truth(const std::function<void(Process::Step&)>& change) {
  return change_lives([change](Process& process) { std::ranges::for_each(process.steps, change); });
}

TEST(Simulation, ASeedReplaysExactly) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const uint64_t digest = simulate(seed).digest;
    EXPECT_NE(digest, simulate(seed + 100).digest);
    EXPECT_EQ(digest, simulate(seed).digest);
    EXPECT_EQ(simulate_job(seed).digest, simulate_job(seed).digest);
  }
}

TEST(Simulation, ReachesBlocksThatKeepOnlyTheWorkOfSingleSteps) {
  uint64_t seed = 0;
  while (seed < 200 && simulate(seed).counts.work_steps == 0) ++seed;
  EXPECT_LT(seed, 200);
}

TEST(Simulation, NoticesDisksThatDoNotSync) {
  const auto at_start = [](Deployment& deployment) {
    deployment.stores[0]->disk->ignores_syncs = true;
    deployment.stores[1]->disk->ignores_syncs = true;
  };
  EXPECT_THAT(first_violation({at_start, nullptr}), HasSubstr("not synced on two stores"));
}

TEST(Simulation, NoticesValuesOutOfBounds) {
  const auto change = [](Process::Step& step) { step.ns[0] *= 2; };
  EXPECT_THAT(first_violation(change_truth(change)), HasSubstr("reads"));
}

TEST(Simulation, NoticesOneNanosecondInTheExactFigures) {
  const auto change = [](Process::Step& step) { step.ns[0] += step.ns[0] > 1'000'000; };
  EXPECT_THAT(first_violation(change_truth(change)), HasSubstr("is wrong"));
}

TEST(Simulation, NoticesWrongCounts) {
  const auto change = [](Process& process) { process.cells_for_each_ns *= 2; };
  for (const bool timed : {false, true})
    EXPECT_THAT(first_violation(change_lives(change), {.timed = timed, .counts = true}),
                HasSubstr("cells, not"));
}

TEST(Simulation, NoticesAPartialWindow) {
  const auto change = [](Process::Step& step) { step.dropped = true; };
  EXPECT_THAT(first_violation(change_truth(change)), HasSubstr("saved without the row"));
}

TEST(Simulation, NoticesTimeInAWrongRegion) {
  const auto change = [](Process& process) {
    if (process.calls.size() > 1) process.calls.front().region = kWaitRegion;
  };
  EXPECT_THAT(first_violation(change_lives(change), {.timed = true}),
              HasSubstr("is no part of the life"));
}

TEST(Simulation, NoticesOneNanosecondOfATailThatIsLost) {
  const auto change = [](Process& process) {
    if (process.state == Truth::State::kFinished) process.additions.push_back({process.end_ns, 1});
  };
  EXPECT_THAT(first_violation(change_lives(change), {.timed = true}), HasSubstr("are lost"));
}

TEST(Simulation, NoticesARankThatIsAbsentWhileItLives) {
  const auto before_checks = [](Deployment& deployment) {
    for (Process& process : deployment.application.processes()) {
      if (process.state == Truth::State::kFinished)
        process.steps.resize(deployment.application.longest_steps());
    }
  };
  EXPECT_THAT(first_violation({nullptr, before_checks}), HasSubstr("presence"));
}

TEST(Simulation, NoticesAGapWithoutCause) {
  const auto change = [](Process::Step& step) { step.dropped = false; };
  EXPECT_THAT(first_violation(change_truth(change)), HasSubstr("false reason"));
}

}  // namespace
}  // namespace laggard::sim
