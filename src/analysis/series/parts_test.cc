// A run's own parts, each explained by itself.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

TEST(Parts, ASerialOutputIsNotFoldedIntoTheSolversFinding) {
  const auto solve = [](size_t step, uint32_t rank) {
    return step >= 55 ? 0 : (rank == 5 ? 250 : 125) * (0.7 + 0.6 * draw(step / 5, rank));
  };
  const auto write = [](size_t step, uint32_t rank) { return step >= 55 && rank == 0 ? 420 : 0; };
  const Program program = Program(8, 61).add({"solve"}, solve).add({"write"}, write).barrier();
  for (const double tick_ms : {0, 20, 80}) {
    const Answer answer(tick_ms == 0 ? program.trace() : program.trace_in_ticks(tick_ms));
    EXPECT_EQ(answer.report.parts.size(), 2U);
    const auto blames = [&](uint32_t rank, std::string_view region) {
      return std::ranges::any_of(answer.report.findings, [&](const Finding& of) {
        return of.ranks == std::vector{rank} && region_text(answer.trace, of.column) == region &&
               of.kind == Kind::kOverloaded;
      });
    };
    EXPECT_TRUE(blames(5, "solve") && blames(0, "write")) << answer.page();
  }
}

TEST(Parts, NeitherOutputAtIntervalsNorALateRegionCutsARun) {
  const auto output = [](size_t step, uint32_t) { return step % 40 == 39 ? 3000 : 0; };
  const auto late = [](size_t step, uint32_t) { return step >= 60 ? 100 : 0; };
  EXPECT_EQ(Answer(Program(8)
                       .add({"solve"}, all(100))
                       .add({"output"}, output)
                       .add({"ice"}, late)
                       .barrier()
                       .trace())
                .report.parts.size(),
            1U);
}

TEST(Parts, AHangIsAStandstillAndNobodysSlowCommunication) {
  const auto solve = [](size_t step, uint32_t) { return step < 40 ? 20 : 0; };
  const auto stuck = [](size_t step, uint32_t rank) { return step == 40 && rank == 2 ? 5000 : 0; };
  const Answer answer(Program(4, 41)
                          .add({"solve"}, solve)
                          .add({"timing", RegionKind::kWait}, stuck)
                          .barrier()
                          .trace_in_ticks(20));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStandstill)) << answer.page();
  EXPECT_NEAR(answer.finding().lost_ns, 5000 * kMs, 200 * kMs);
}

}  // namespace
}  // namespace laggard::analysis
