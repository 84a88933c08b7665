// What the report says of a run that it can search only in a few steps, as it does a large one.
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

constexpr Effort kFewSteps = {.decoded_values = 1, .held_values = 1};

double mean_ms(const Program::Times& ms, std::span<const uint32_t> ranks, StepRange steps) {
  return sum_of(indexes(steps.first, steps.end()),
                [&](size_t step) {
                  return sum_of(ranks, [&](uint32_t rank) { return ms(step, rank); });
                }) /
         ranks.size() / steps.count;
}

TEST(Facts, AComparisonHasTheFiguresOfAllTheStepsThatItNames) {
  // Ranks differ by degrees beneath much noise, so those that lead in a few steps do partly by
  // luck.
  const auto ms = [](size_t step, uint32_t rank) {
    return 100 + 40 * draw(step, rank) + 40 * draw(9999, rank);
  };
  const Answer answer(Program(256, 1280).add({"solve"}, ms).barrier().trace(), {}, kFewSteps);
  const auto named =
      filtered(answer.report.findings, [](const Finding& of) { return of.claim.has_value(); });
  ASSERT_FALSE(named.empty()) << answer.page();
  for (const Finding& finding : named) {
    const Claim& claim = finding.claim.value();
    const double true_ms =
        mean_ms(ms, claim.ranks, finding.steps) - mean_ms(ms, claim.peers, finding.steps);
    EXPECT_NEAR(claim.excess_ns() / kMs, true_ms, 0.005 * true_ms) << answer.page();
  }
}

TEST(Facts, FiguresOfOnlySomeStepsSaySo) {
  const Program program = Program(64, 1280).add({"solve"}, some({8, 4}, 150, 100)).barrier();
  const Answer answer(program.trace(), {}, {1, 1, 1});
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_THAT(
      answer.text(),
      HasSubstr(
          "took 50% longer than the others in solve throughout. That was measured in 256 steps"));
  EXPECT_EQ(count_of(answer.finding().claim.value().steps), 256U);
  EXPECT_THAT(Answer(program.trace(), {}, kFewSteps).text(), Not(HasSubstr("was measured")));
}

TEST(Facts, StallsAreCountedInAllSteps) {
  const auto stalls = [](size_t step) { return draw(step, 0) < 0.4; };
  const auto ms = [&](size_t step, uint32_t rank) {
    return stalls(step) && rank == step * 37 % 64 ? 150 + 150 * draw(step, 1) : 100;
  };
  const Answer answer(Program(64, 640).add({"solve"}, ms).barrier().trace(), {}, kFewSteps);
  ASSERT_EQ(answer.finding().kind, Kind::kStalls);
  EXPECT_NEAR(answer.finding().touched_steps, filtered(indexes(640), stalls).size(), 5);
}

TEST(Facts, WithoutAClockARunLastsAsLongAsItsLongestRank) {
  // Two teams that never meet, of which one has a fifth more work.
  const Program program =
      Program(64, 640)
          .add({"solve"},
               [](size_t step, uint32_t rank) {
                 return (rank < 32 ? 100 : 120) + 60 * draw(step, rank);
               })
          .wait_for([](size_t, uint32_t rank, uint32_t other) { return rank / 32 == other / 32; });
  const Answer answer(program.trace(), {}, kFewSteps);
  EXPECT_NEAR(answer.report.series.wall_ns, program.wall_ns(), 0.01 * program.wall_ns());
  EXPECT_LE(answer.report.least_wall_ns.value(), program.wall_ns());
  EXPECT_THAT(headline(answer.report),
              ::testing::ContainsRegex("took at least [0-9]+ s, and probably [0-9]+ s"));
}

}  // namespace
}  // namespace laggard::analysis
