// Once a host is lost, a leaf or its heir has the only copy of its rows. Here each host of a run
// that was started by hand is lost in turn, with all its roles, and may take only its last seconds.
#include "sim/named_run.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

// A beat, and a step or a tick.
constexpr Time kMostLost = 3s;

struct Layout {
  uint32_t hosts;
  uint32_t aggregators_on_a_host;
};

class OnlyCopies : public testing::TestWithParam<Layout> {
 protected:
  static void lose_each_host(const std::vector<Phase>& phases, Windows windows, Time first,
                             Time last) {
    const auto [hosts, each] = GetParam();
    for (uint32_t lost = 0; lost < hosts; ++lost) {
      for (Time at = first; at <= last; at += 900ms) {
        SCOPED_TRACE(fmt::format("host {} at {} ms", lost, at / 1ms));
        Scenario scenario = plain_scenario(2 * hosts, hosts);
        scenario.aggregators = hosts * each;
        scenario.aggregators_on_a_host = each;
        scenario.phases = phases;
        scenario.adapt = [=](Program& program) {
          for (Part& part : program.parts) {
            part.windows = windows;
            part.first_step_seconds = 120;
          }
          program.stays[lost] = {Stay::End::kLost, at};
        };
        NamedRun run(at / 1ms, scenario);
        run.finish();
        Time saved{};
        const query::Trace trace = run.trace();
        for (const query::Window& window : trace.windows()) {
          if (window.saved()) saved += Time(trace.times(window)[0].wall_ns);
        }
        EXPECT_GE(saved / 1ms, (at - kMostLost) / 1ms);
      }
    }
  }
};

TEST_P(OnlyCopies, AreSavedInSteps) {
  lose_each_host({{Gait::kEqual, 30s}}, Windows::kAuto, 8s, 12s);
}

TEST_P(OnlyCopies, AreSavedInTicksThatLengthen) {
  lose_each_host({{Gait::kNoSteps, 30s}}, Windows::kClock, 9s, 15s);
}

TEST_P(OnlyCopies, AreSavedThoughTheRunTurnsToTicks) {
  lose_each_host({{Gait::kEqual, 11s}, {Gait::kTooFast, 13s}, {Gait::kNoSteps, 30s}},
                 Windows::kAuto, 8s, 11s);
}

TEST_P(OnlyCopies, AreSavedOfAProgramThatHasEndedNoStep) {
  lose_each_host({{Gait::kNoSteps, 30s}}, Windows::kAuto, 18s, 20s);
}

TEST_P(OnlyCopies, AreSavedOfAProgramThatHasStoppedEndingSteps) {
  lose_each_host({{Gait::kEqual, 5s}, {Gait::kNoSteps, 35s}}, Windows::kAuto, 23s, 25s);
}

INSTANTIATE_TEST_SUITE_P(ByHand, OnlyCopies,
                         testing::Values(Layout{2, 1}, Layout{3, 1}, Layout{2, 2}, Layout{3, 3}));

// The survivors hear only half of the aggregators, but neither would do better than the other.
TEST(HalfOfTheHosts, TakeOnlyTheirLastSecondsAndTheRunEnds) {
  for (uint32_t first = 0; first < 3; ++first) {
    Scenario scenario = plain_scenario(8, 4);
    scenario.aggregators = 4;
    scenario.aggregators_on_a_host = 1;
    scenario.settings.deadline_seconds = 70;
    scenario.phases = {{Gait::kEqual, 30s}};
    scenario.adapt = [=](Program& program) {
      program.stays[first + 1] = program.stays[(first + 1) % 3 + 1] = {Stay::End::kLost, 10s};
    };
    NamedRun run(first, scenario);
    run.finish();
    EXPECT_GE(Time(run.trace().elapsed_ns()) / 1ms, (10s - kMostLost) / 1ms);
    EXPECT_LT(run.world.now() / 1s, 200);
  }
}

}  // namespace
}  // namespace laggard::sim
