// The figures and labels of findings, held against the values.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

TEST(Claims, ARatioIsThatOfTheNamedRanksToAllTheirPeers) {
  const auto graded = [](size_t, uint32_t rank) { return std::array{130, 130, 60, 0}[rank]; };
  const Program program = Program(4, 40)
                              .add({"collocate"}, graded)
                              .barrier()
                              .add({"integrate"}, graded)
                              .barrier()
                              .add({"algebra"}, all(140))
                              .barrier();
  for (const double tick_ms : {0, 20, 80}) {
    const Answer answer(tick_ms == 0 ? program.trace() : program.trace_in_ticks(tick_ms));
    ASSERT_THAT(answer.finding().ranks, ElementsAre(0, 1)) << answer.page();
    const Claim claim = answer.finding().claim.value();
    EXPECT_THAT(claim.peers, ElementsAre(2, 3));
    EXPECT_NEAR(claim.ns / claim.peers_ns, claim.column ? 130 / 30.0 : 2, 0.1) << answer.page();
    EXPECT_LE(claim.ns, claim.step_ns);
  }
}

TEST(Claims, AHostIsSlowOnlyIfItIsSlowInAllItsWork) {
  const auto kinds = [](double mix_ms) {
    return Answer(Program(64)
                      .add({"solve"}, some({8, 8}, 140, 100))
                      .add({"mix"}, some({8, 8}, mix_ms, 50))
                      .barrier()
                      .trace())
        .kinds();
  };
  EXPECT_THAT(kinds(70), ElementsAre(Kind::kSlowHost));
  EXPECT_THAT(kinds(50), ElementsAre(Kind::kOverloaded));
}

TEST(Claims, OneLongStepIsLeftOutOfALastingRatio) {
  const auto solve = [](size_t step, uint32_t rank) {
    return step == 0 ? 9000 : rank == 7 ? 130 : 100;
  };
  const Answer answer(Program(32).add({"solve"}, solve).barrier().trace());
  EXPECT_NEAR(answer.finding(1).claim.value().excess_ns(), 30 * kMs, kMs);
  EXPECT_THAT(answer.text(1), HasSubstr("longer than the others in solve throughout"));
  EXPECT_THAT(answer.finding(1).claim.value().steps, ElementsAre(StepRange{1, kSteps - 1}));
}

TEST(Claims, ImbalanceIsARangeWhereStepsLostTheirLists) {
  const auto solve = [](size_t step, uint32_t rank) { return 50 + 40 * draw(step, rank); };
  const Program program = Program(32, 256).add({"solve"}, solve).barrier();
  const double truth_ns = Answer(program.trace()).report.account.imbalance_ns;
  const Answer answer(program.trace(program.builder(), {.window_steps = 16, .step_lists = false}));
  const AccountPart part = parts_of(answer.report)[1];
  EXPECT_LE(part.least_ns, truth_ns);
  EXPECT_GE(part.most_ns, truth_ns);
  EXPECT_THAT(answer.page(), ::testing::Not(HasSubstr("imbalance are exact")));
}

}  // namespace
}  // namespace laggard::analysis
