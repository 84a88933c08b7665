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

TEST(Claims, ASampledFunctionIsNamedOnlyBeyondItsError) {
  const auto blamed = [](int64_t error_ns, double melt_ms, double mix_ms) {
    const auto sampled = [&](const char* name) {
      return Region{.name = name, .sampling_error_ns = error_ns};
    };
    const Answer answer(Program(8)
                            .add(sampled("melt"), some({3, 1}, melt_ms, 100))
                            .add(sampled("mix"), some({3, 1}, mix_ms, 100))
                            .barrier()
                            .trace());
    EXPECT_THAT(answer.finding().ranks, ElementsAre(3));
    return answer.text().find("melt") != std::string::npos;
  };
  EXPECT_TRUE(blamed(1'000'000, 160, 60));
  EXPECT_FALSE(blamed(100'000'000'000, 160, 60));
  EXPECT_TRUE(blamed(100'000'000'000, 160, 100));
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

TEST(Claims, RanksAreComparedWithThoseThatAreNotSlow) {
  const auto solve = [](size_t, uint32_t rank) { return rank == 0 ? 400 : rank == 5 ? 200 : 100; };
  const Answer answer(Program(8).add({"solve"}, solve).barrier().trace());
  ASSERT_THAT(answer.finding(1).ranks, ElementsAre(5)) << answer.page();
  EXPECT_THAT(answer.finding(1).claim.value().peers, ElementsAre(1, 2, 3, 4, 6, 7));
  EXPECT_THAT(answer.text(1), HasSubstr("the others that are not slow"));
}

TEST(Claims, WorkInBurstsSaysHowLongEachIs) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank == 3 && step % 20 >= 5 && step % 20 < 11 ? 200 : 100;
  };
  const Answer answer(Program(16, 200).add({"solve"}, solve).barrier().trace());
  EXPECT_THAT(answer.text(), HasSubstr("for 6 steps in every 20 steps from step 5"));
}

TEST(Claims, ALoadThatClimbsAndThenStaysSaysWhenItBegan) {
  const auto solve = [](size_t step, uint32_t rank) {
    return 100 + (rank == 3 ? 200 * std::clamp((step - 140.0) / 80, 0.0, 1.0) : 0);
  };
  const Answer answer(Program(16, 600).add({"solve"}, solve).barrier().trace());
  EXPECT_NEAR(answer.finding().steps.first - answer.finding().climbing_steps, 140, 6);
  EXPECT_THAT(answer.text(), HasSubstr("It began to grow around step 14"));
}

TEST(Claims, ASlowdownHasItsMeanAndTakesItsOwnNoiseWithIt) {
  const auto load = [](size_t step, uint32_t rank) {
    return step < 150 ? 4 : 30 + 100 * std::pow(draw(step, rank), 3);
  };
  const Answer answer(
      Program(16, 400).add({"load"}, load).add({"train"}, all(150)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown)) << answer.page();
  EXPECT_EQ(answer.finding().steps, (StepRange{150, 250}));
  EXPECT_NEAR(answer.finding().claim.value().ns, 55 * kMs, 3 * kMs);
  EXPECT_NEAR(answer.finding().claim.value().peers_ns, 4 * kMs, 0.2 * kMs);
}

TEST(Claims, ASlowdownThatLevelsOffIsToldButNotCalledSteady) {
  const auto push = [](size_t step, uint32_t) { return 150 - 90 * std::exp(step / -120.0); };
  const Answer answer(Program(32, 500).add({"push"}, push).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("all processes got slower in push throughout"));
  EXPECT_NEAR(answer.finding().claim.value().ns, 148 * kMs, 3 * kMs);
}

TEST(Claims, AFewSpellsAreEachDated) {
  const auto io = [](size_t step, uint32_t) { return step / 50 == 2 || step / 50 == 7 ? 105 : 5; };
  const Answer answer(Program(32, 500).add({"io"}, io).add({"rest"}, all(80)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("in io in steps 100-149, 350-399"));
}

TEST(Claims, RanksThatTurnSlowAtOtherTimesAreNotGivenOneDate) {
  const auto text = [](size_t second_start) {
    const auto solve = [=](size_t step, uint32_t rank) {
      return (rank == 3 && step >= 50) || (rank == 30 && step >= second_start) ? 160 : 100;
    };
    return Answer(Program(64, 300).add({"solve"}, solve).barrier().trace()).text();
  };
  EXPECT_THAT(text(120),
              ::testing::AnyOf(HasSubstr("rank 3 "), HasSubstr("Some of them began later")));
  EXPECT_THAT(text(50), HasSubstr("in solve from step 50 on. Fixing"));
}

TEST(Claims, LoadByDegreesIsOneFindingThatNamesTheHeaviest) {
  for (const uint32_t ranks : {16, 64}) {
    const auto solve = [=](size_t, uint32_t rank) { return 100 + 120.0 * rank / ranks; };
    const Answer answer(Program(ranks, 200).add({"solve"}, solve).barrier().trace());
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kLastingDifferences)) << answer.page();
    EXPECT_EQ(answer.finding().ranks.back(), ranks - 1);
    EXPECT_GE(answer.finding().ranks.front(), ranks / 2);
  }
}

TEST(Claims, AHostIsNotCalledSlowIfEvenASmallRegionIsAsQuick) {
  const Program program = Program(32).add({"sample"}, some({16, 8}, 800, 500));
  EXPECT_THAT(Answer(Program(program).add({"energy"}, all(20)).barrier().trace()).kinds(),
              ElementsAre(Kind::kOverloaded));
  EXPECT_THAT(Answer(Program(program).barrier().trace()).text(), HasSubstr("Slow or overloaded"));
}

TEST(Claims, TicksThatGrowMakeNoDriftAndNoSlowdown) {
  const std::vector<Region> regions = {{"solve"}, {"sum", RegionKind::kWait}};
  query::TraceBuilder builder = Program(4).builder({});
  for (const int64_t tick_ns : {10'000'000, 20'000'000, 40'000'000, 80'000'000}) {
    Grid grid(kBlockSteps, regions.size(), {0, 4});
    for (size_t tick = 0; tick < kBlockSteps; ++tick) {
      for (uint32_t rank = 0; rank < 4; ++rank) {
        grid.line(tick, 0)[rank] = tick_ns * (rank == 1 ? 0.6 : 0.02) * (1 + draw(tick, rank) / 20);
        grid.line(tick, 1)[rank] = tick_ns - grid.line(tick, 0)[rank];
      }
    }
    builder.add_steps(regions, grid, {.tick_ns = tick_ns});
  }
  const Answer answer(builder.end().open());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("over the whole run"));
}

TEST(Claims, TheTailOfRandomWorkIsNoStallAndNoTurn) {
  const auto pack = [](size_t step, uint32_t rank) {
    return step % 3 == 0 ? 20 - 40 * std::log(draw(step, rank)) : 0;
  };
  const Answer answer(Program(64, 300).add({"pack"}, pack).add({"rest"}, all(5)).barrier().trace());
  for (const Finding& finding : answer.report.findings) {
    EXPECT_THAT(finding.kind, ::testing::AnyOf(Kind::kSlowdown, Kind::kNoise, Kind::kLingering))
        << answer.page();
  }
  EXPECT_THAT(answer.page(), HasSubstr("uneven among the processes, most of all in pack"));
}

TEST(Claims, ABriefLossAtTheStartOfARealRunIsNoFinding) {
  const auto kinds = [](double scale) {
    const auto solve = [=](size_t step, uint32_t rank) {
      return scale * (rank == 0 && step < 12 ? 20 : 10);
    };
    const Program program = Program(4, 200).add({"solve"}, solve).barrier();
    return Answer(program.trace(program.builder({}))).kinds();
  };
  EXPECT_THAT(kinds(1), ElementsAre());
  EXPECT_THAT(kinds(10), ElementsAre(Kind::kOverloaded));
}

TEST(Claims, NoRankIsBlamedForTheTracersOwnWork) {
  // Once in each block, one rank or another loses 800 ms.
  for (const uint32_t stride : {0, 5}) {
    const auto solve = [=](size_t step, uint32_t rank) {
      return step % kBlockSteps == 9 && rank == stride * (step / kBlockSteps) ? 900 : 100;
    };
    const Program program = Program(64, 8 * kBlockSteps).add({"solve"}, solve).barrier();
    const auto blames = [&](uint32_t burst_us) {
      const Answer answer(program.trace(program.builder({}), {.tracer_burst_us = burst_us}));
      return std::ranges::any_of(answer.kinds(), [](Kind of) { return of < Kind::kLingering; });
    };
    EXPECT_TRUE(blames(100'000));
    EXPECT_FALSE(blames(800'000));
  }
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
