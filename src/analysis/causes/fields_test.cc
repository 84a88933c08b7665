// Load that moves, stalls above it, and ranks that take turns.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

// A band, one rank wide, goes from the first rank to the middle one.
Program::Times front(uint32_t ranks, size_t steps, double usual_ms, double extra_ms) {
  return [=](size_t step, uint32_t rank) {
    const double place = (ranks / 2.0 - 1) * step / steps;
    return usual_ms + extra_ms * std::clamp(1.2 - 1.4 * std::abs(rank - place), 0.0, 1.0);
  };
}

TEST(Fields, AFrontIsOneFindingWithARegionAPathAndItsTrueSaving) {
  for (const uint32_t ranks : {8, 64}) {
    const auto program = [&](const Program::Times& flux) {
      return Program(ranks, 400).add({"flux"}, flux).add({"mix"}, all(5)).barrier();
    };
    const Program uneven = program(front(ranks, 400, 4, 20));
    const double truth_ns = uneven.wall_ns() - program(all(4 + 20.0 / ranks)).wall_ns();
    for (const double tick_ms : {0, 10, 80}) {
      const Answer answer(tick_ms == 0 ? uneven.trace() : uneven.trace_in_ticks(tick_ms));
      ASSERT_EQ(answer.finding().kind, Kind::kFront) << answer.page();
      EXPECT_EQ(answer.region(), "flux");
      EXPECT_NEAR(answer.finding().lost_ns / truth_ns, 1, 0.2) << answer.page();
      EXPECT_LE(answer.finding().path.front().ranks.back(), ranks / 8);
      EXPECT_GE(answer.finding().path.back().ranks.back(), ranks / 2 - 2);
      for (const Finding& finding : answer.report.findings)
        EXPECT_THAT(finding.ranks, ElementsAre()) << answer.page();
    }
  }
}

TEST(Fields, AFrontHidesNeitherASlowHostNorStalls) {
  const auto slower = [](const Program::Times& ms) {
    return [=](size_t step, uint32_t rank) { return ms(step, rank) * (rank / 8 == 6 ? 1.3 : 1); };
  };
  const auto pause = [](size_t step, uint32_t rank) { return draw(step, rank) < 0.001 ? 200 : 1; };
  const Answer answer(Program(64, 400)
                          .add({"flux"}, slower(front(64, 400, 40, 40)))
                          .add({"log"}, pause)
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(),
              ::testing::UnorderedElementsAre(Kind::kFront, Kind::kSlowHost, Kind::kStalls))
      << answer.page();
}

TEST(Fields, DealingDaylightOutSavesNoMoreThanWasWaited) {
  const auto sun = [](size_t step, uint32_t rank) { return (step + rank) % 48 < 24 ? 70 : 1; };
  const Answer answer(Program(96, 288).add({"sun"}, sun).add({"rest"}, all(100)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kMovingLoad)) << answer.page();
  EXPECT_EQ(answer.region(), "sun");
  EXPECT_NEAR(answer.saved_ms_a_step(), 34.5, 4);
  EXPECT_NEAR(answer.finding().stay_steps, 24, 3);
}

TEST(Fields, ASlabThatDriftsOverFourRanksIsLoadThatMoves) {
  const auto pair = [](size_t step, uint32_t rank) {
    const double away = std::abs(std::remainder(rank - step / 130.0, 4));
    return 20 * std::clamp(1.6 - away, 0.0, 1.0);
  };
  const Answer answer(Program(4, 400).add({"pair"}, pair).add({"rest"}, all(2)).barrier().trace());
  ASSERT_GE(answer.finding().path.size(), 3U) << answer.page();
  EXPECT_TRUE(answer.finding().path_moves());
  EXPECT_EQ(answer.region(), "pair");
}

TEST(Fields, LoadThatFillsTheRanksOneByOneIsNotCutIntoSpells) {
  const auto spray = [](size_t step, uint32_t rank) { return 5 * rank < step ? 102 : 2; };
  const Answer answer(
      Program(64, 300).add({"spray"}, spray).add({"flow"}, all(60)).barrier().trace());
  EXPECT_TRUE(std::ranges::any_of(answer.report.findings, &Finding::path_moves)) << answer.page();
  EXPECT_THAT(answer.kinds(), ::testing::Not(::testing::Contains(Kind::kOverloaded)));
}

TEST(Fields, WorkThatGrowsAndFallsBackNamesItsRankAndNoRegrid) {
  const auto history = [](size_t step, uint32_t rank) {
    return rank == 0 ? 5 + 2 * (step % 60) : 1;
  };
  const Answer answer(
      Program(48, 360).add({"land"}, all(80)).add({"history"}, history).barrier().trace());
  EXPECT_THAT(answer.text(), HasSubstr("The heavy ranks are 0 at"));
  EXPECT_THAT(answer.text(), ::testing::Not(HasSubstr("regrid")));
}

TEST(Fields, RanksThatReadInTurnInEveryStepAndAManagerThatWorksAloneTakeTurns) {
  const Answer reading(
      Program(32).in_turn({"read"}, all(40)).barrier().add({"find"}, all(900)).barrier().trace());
  ASSERT_THAT(reading.kinds(), ElementsAre(Kind::kTurns)) << reading.page();
  EXPECT_NEAR(reading.saved_ms_a_step(), 31 * 40, 100);
  const Answer managed(Program(32)
                           .add({"deal"}, some({0, 1}, 40, 0))
                           .barrier({"receive", RegionKind::kWait})
                           .add({"work"}, some({0, 1}, 0, 60))
                           .barrier()
                           .trace());
  ASSERT_THAT(managed.kinds(), ElementsAre(Kind::kTurns)) << managed.page();
  EXPECT_NEAR(managed.saved_ms_a_step(), 40, 3);
}

TEST(Fields, PausesInNearlyEveryStepAreStallsWithTheirPeriod) {
  const auto solve = [](size_t step, uint32_t rank) {
    return (step + rank * 7) % 80 == 0 ? 350 : 100;
  };
  const Answer answer(Program(64, 400).add({"solve"}, solve).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
  EXPECT_EQ(answer.finding().period, 80U);
  EXPECT_NEAR(answer.saved_ms_a_step(), 250 * 64 / 80.0, 10);
}

TEST(Fields, SpikesInAWaitAreNamedWithTheirHost) {
  const auto resent = [](size_t step, uint32_t rank) {
    return draw(step, 0) < 0.06 && rank == 24 + step % 8 ? 200 : 1;
  };
  const Answer answer(Program(64, 400)
                          .add({"solve"}, all(40))
                          .add({"send", RegionKind::kWait}, resent)
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
  EXPECT_EQ(answer.region(), "send");
  EXPECT_THAT(answer.text(), HasSubstr("host3"));
}

TEST(Fields, RanksThatWriteOneAfterAnotherTakeTurns) {
  const auto write = [](size_t step, uint32_t) { return step % 50 == 49 ? 150 : 0; };
  const Program program =
      Program(4, 400).add({"compute"}, all(20)).barrier().in_turn({"write"}, write).barrier();
  for (const double tick_ms : {0, 10, 20, 40, 80, 160}) {
    const Answer answer(tick_ms == 0 ? program.trace() : program.trace_in_ticks(tick_ms));
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kTurns)) << answer.page();
    EXPECT_EQ(answer.region(), "write");
    EXPECT_NEAR(answer.finding().lost_ns / (8 * 450 * kMs), 1, 0.2) << answer.page();
  }
}

TEST(Fields, GroupsThatWorkOneAfterAnotherTakeTurns) {
  const Answer answer(Program(32)
                          .add({"air"}, some({0, 20}, 120, 0))
                          .barrier({"to_sea", RegionKind::kWait})
                          .add({"sea"}, some({20, 12}, 90, 0))
                          .barrier({"to_air", RegionKind::kWait})
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kTurns)) << answer.page();
  EXPECT_NEAR(answer.saved_ms_a_step(), 90, 5);
}

TEST(Fields, StallsOnTheFirstRankOfEachHostNameThose) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank % 8 == 0 && draw(step, rank) < 0.03 ? 200 : 100;
  };
  const Answer answer(Program(128, 600).add({"solve"}, solve).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("the first rank of each host"));
}

TEST(Fields, ASpellInASmallRegionIsNamedHoweverNoisyTheLargeOneIs) {
  const auto kernel = [](size_t step, uint32_t rank) { return 80 + 40 * draw(step / 30, rank); };
  const auto fix = [](size_t step, uint32_t rank) {
    return rank == 2 && step >= 900 && step < 960 ? 30 : 0.2;
  };
  const Answer answer(Program(4, 2000).add({"kernel"}, kernel).add({"fix"}, fix).barrier().trace());
  const auto found =
      std::ranges::find(answer.report.findings, std::optional<size_t>(1), &Finding::column);
  ASSERT_NE(found, answer.report.findings.end()) << answer.page();
  EXPECT_THAT(found->ranks, ElementsAre(2));
  EXPECT_EQ(found->steps, (StepRange{900, 60}));
}

TEST(Fields, IdleThreadsAreALossEvenIfAllRanksHaveThem) {
  const Region idle = {
      .name = "tracers (idle threads)", .parent = "tracers", .nature = Nature::kIdleThreads};
  const Answer answer(Program(2).add({"tracers"}, all(45)).add(idle, all(55)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kIdleThreads));
  EXPECT_EQ(answer.region(), "tracers");
  EXPECT_NEAR(answer.saved_ms_a_step(), 55, 3);
  EXPECT_THAT(headline(answer.report), ::testing::Not(HasSubstr("good")));
}

TEST(Fields, ParticlesThatPileOntoOtherRanksAtEachRegridAreOneFinding) {
  const auto piles = [](size_t step, uint32_t rank) {
    return (rank * 29 + step / 40 * 53) % 256 < 4 ? 60 : 10;
  };
  const Answer answer(
      Program(256, 240)
          .add({"fields"}, all(50))
          .add({"particles"}, piles)
          .add({"regrid"}, [](size_t step, uint32_t) { return step % 40 == 0 ? 20 : 0; })
          .barrier()
          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kMovingLoad)) << answer.page();
  EXPECT_THAT(answer.text(),
              ::testing::HasSubstr(
                  "in particles moves from rank to rank. It probably moves when regrid runs"));
  EXPECT_NEAR(answer.saved_ms_a_step(), 49, 3);
  EXPECT_LT(answer.finding().saving().most_ns, 1.2 * answer.finding().saving().least_ns);
}

TEST(Fields, DaylightThatIsSpreadOverSeveralSmallRegionsIsNamed) {
  Program program(128, 200);
  for (const size_t region : indexes(40)) {
    program.add({fmt::format("routine_{}", region)}, [region](size_t step, uint32_t rank) {
      const double sun = std::cos(2 * std::numbers::pi * (rank % 16 / 16.0 - step / 96.0));
      return region < 4 ? 2 + 4.8 * std::max(sun, 0.0) : 6;
    });
  }
  const Answer answer(program.barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kMovingLoad)) << answer.page();
  EXPECT_NEAR(answer.saved_ms_a_step(), 13, 2);
}

}  // namespace
}  // namespace laggard::analysis
