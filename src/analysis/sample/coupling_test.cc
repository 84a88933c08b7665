// Ranks that do not all wait for each other.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "analysis/sample/coupling.h"
#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

Program delayed(double delay_ms) {
  const auto solve = [=](size_t step, uint32_t rank) {
    return 40 + (draw(step, rank) < 0.01 ? delay_ms : 0);
  };
  return Program(64, 400).add({"solve"}, solve);
}

TEST(Coupling, DelaysThatOverlapRaiseNeitherTheWallTimeNorTheSaving) {
  const Program program = delayed(60).halo();
  const double truth_ns = program.wall_ns() - delayed(0).halo().wall_ns();
  for (const bool has_clock : {false, true}) {
    const Answer answer(program.trace(program.builder({.has_clock = has_clock})));
    EXPECT_NEAR(answer.report.series.wall_ns / program.wall_ns(), 1, 0.02);
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
    EXPECT_NEAR(answer.finding().lost_ns / truth_ns, 1, 0.2);
    EXPECT_GT(answer.report.parts[0].horizon_steps, 2);
  }
}

TEST(Coupling, ABarrierIsRecognised) {
  EXPECT_EQ(Answer(delayed(60).halo().barrier().trace()).report.parts[0].horizon_steps, 1);
}

TEST(Coupling, WithoutAClockMissingWaitsAreSupposed) {
  const Answer answer(Program(8)
                          .add({"solve"}, some({2, 1}, 200, 100))
                          .add({"send", RegionKind::kWait}, all(1))
                          .trace());
  EXPECT_EQ(answer.report.series.source, WallSource::kSupposed);
  EXPECT_NEAR(answer.saved_ms_a_step(), 100, 5);
}

}  // namespace
}  // namespace laggard::analysis
