// Slowdowns of all ranks, whose words must fit their course, their ranks and their counts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

const Finding& slowdown_in(const Answer& answer) {
  const auto found = std::ranges::find(answer.report.findings, Kind::kSlowdown, &Finding::kind);
  if (found == answer.report.findings.end()) throw std::runtime_error(answer.page());
  return *found;
}

TEST(Slowdown, ThatFallsBackIsToldWithAllItsClimbs) {
  for (const size_t climb : {300, 200, 100, 40}) {
    const auto ms = [=](size_t step, uint32_t) { return 50 + 30.0 * (step % climb) / climb; };
    const Answer answer(Program(64, 600).add({"solve"}, ms).barrier().trace());
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown)) << answer.page();
    const Finding& finding = answer.finding();
    EXPECT_EQ(finding.falls, mapped(indexes(1, 600 / climb), [=](size_t i) { return i * climb; }));
    EXPECT_THAT(answer.text(), HasSubstr("climbs from about step 0, and falls back"));
    EXPECT_NEAR(finding.lost_ns, 9e9, 1e9) << climb;
  }
}

TEST(Slowdown, ThatIsFlatDoesNotClimb) {
  const auto ms = [](size_t step, uint32_t) { return step >= 200 && step < 300 ? 80 : 50; };
  const Answer answer(Program(64, 600).add({"solve"}, ms).barrier().trace());
  EXPECT_THAT(slowdown_in(answer).falls, ElementsAre());
}

TEST(Slowdown, LeavesOutARankThatDriftsByItself) {
  const auto ms = [](size_t step, uint32_t rank) {
    return (step >= 135 ? 16 : 12) + (rank == 0 ? 13 + step / 5.0 : 0);
  };
  Program program(4, 300);
  for (const char* name : {"a", "b", "c", "d", "e", "f"})
    program.add({name}, [&](size_t step, uint32_t) { return ms(step, 1) / 6; });
  program.add({"chemistry"},
              [&](size_t step, uint32_t rank) { return ms(step, rank) - ms(step, 1); });
  const Answer answer(program.barrier().trace());
  const Claim& claim = slowdown_in(answer).claim.value();
  EXPECT_NEAR(claim.ns, 16 * kMs, 0.1 * kMs);
  EXPECT_NEAR(claim.peers_ns, 12 * kMs, 0.1 * kMs);
  EXPECT_THAT(describe(answer.report, slowdown_in(answer)).sentences,
              HasSubstr("apart from rank 0."));
}

TEST(Slowdown, IsPutDownToACountOnlyIfThatGrewAsMuch) {
  for (const int64_t growth : {12, 2, 0}) {
    const Program program =
        Program(4, 300)
            .add({"advect"}, all(10))
            .add({"chemistry"}, [](size_t step, uint32_t) { return 5 + 0.06 * step; })
            .barrier();
    query::BlockOptions options = {.count_names = {"cells"}, .counts = Grid(300, 1, {0, 4})};
    for (int64_t step = 0; step < 300; ++step)
      std::ranges::fill(options.counts.line(step, 0), 1000 + growth * step);
    const Answer answer(program.trace(program.builder(), options));
    const std::string text = describe(answer.report, slowdown_in(answer)).sentences;
    if (growth == 12) {
      EXPECT_THAT(text, HasSubstr("had 3.58 times the cells"));
      EXPECT_THAT(text, Not(HasSubstr("file system")));
    } else {
      EXPECT_THAT(text, Not(HasSubstr("cells")));
    }
  }
}

}  // namespace
}  // namespace laggard::analysis
