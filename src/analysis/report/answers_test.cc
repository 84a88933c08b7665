// Runs on which the report once said what was false, held against their right answers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

// All of a page on one line.
std::string flowing(const Answer& answer) {
  std::string text;
  for (const Section& section : to_document(answer.report, "t", 9).sections) {
    for (const std::string& line : section.lines) text += line + " ";
  }
  return text;
}

TEST(Answers, AnOceanWithLandIsNamedAndPricedAtItsImbalance) {
  // A quarter is land, coasts are partly wet, and the open ocean varies with depth.
  const auto wet = [](uint32_t rank) {
    const double depth = draw(rank, 0) - 0.25;
    return std::clamp(depth / 0.12, 0.0, 1.0) * (0.75 + depth / 3);
  };
  const Answer answer(Program(512)
                          .add({"momentum"}, [&](size_t, uint32_t of) { return 1 + 80 * wet(of); })
                          .add({"tracers"}, [&](size_t, uint32_t of) { return 1 + 60 * wet(of); })
                          .add({"free_surface"}, all(10))
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded)) << answer.page();
  EXPECT_GT(answer.finding().ranks.size(), 256);
  EXPECT_TRUE(answer.finding().keeps_the_work());
  EXPECT_NEAR(answer.finding().lost_ns / answer.report.account.imbalance_ns, 0.92, 0.08);
}

TEST(Answers, ABadFirstPartitionIsNamedAndDated) {
  const auto load = [](size_t step, uint32_t of) {
    return step < 100 ? 55 + 90 * draw(of, 0) : 100;
  };
  const Answer answer(Program(128, 600).add({"solve"}, load).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kLastingDifferences)) << answer.page();
  EXPECT_EQ(answer.finding().steps, (StepRange{0, 100}));
  EXPECT_NEAR(answer.finding().lost_ns, 100 * 44e6, 100 * 6e6);
}

TEST(Answers, TheDriftOfOneRankDoesNotDateTheOverloadOfTwo) {
  const auto load = [](size_t step, uint32_t of) {
    return 60 + (step >= 100 && (of == 5 || of == 9) ? 30 : 0) + (of == 5 ? 0.1 * step : 0);
  };
  const Answer answer(
      Program(32, 600).add({"solve"}, load).add({"mix"}, all(40)).barrier().trace());
  EXPECT_THAT(answer.kinds(), Contains(Kind::kOverloaded));
  EXPECT_THAT(flowing(answer), Not(HasSubstr("began to grow")));
}

TEST(Answers, TwoSpellsAtOneTimeStayApart) {
  const auto late = [](size_t step) { return step >= 450 && step < 700; };
  const Program program =
      Program(6, 900)
          .add({"advect"}, all(18))
          .add({"limiter"}, [&](size_t step, uint32_t of) { return of == 1 && late(step) ? 8 : 2; })
          .barrier()
          .add({"fetch_tides"},
               [&](size_t step, uint32_t of) { return of == 4 && late(step) ? 5 : 0; })
          .add({"main"}, all(4))
          .barrier();
  for (const double tick_ms : {0, 80}) {
    const Answer answer(tick_ms == 0 ? program.trace() : program.trace_in_ticks(tick_ms));
    std::vector<std::pair<std::vector<uint32_t>, std::string>> found;
    for (size_t i = 0; i < answer.kinds().size(); ++i)
      found.emplace_back(answer.finding(i).ranks, answer.region(i));
    using ::testing::Pair;
    EXPECT_THAT(found, ::testing::UnorderedElementsAre(Pair(ElementsAre(1), "limiter"),
                                                       Pair(ElementsAre(4), "fetch_tides")))
        << answer.page();
  }
}

TEST(Answers, AnUnevenCheckpointIsPricedByItsSlowestRank) {
  const auto checkpoint = [](size_t step, uint32_t rank) {
    return step % 100 == 50 ? 160 + 400 * std::pow(draw(step, rank), 8) : 0;
  };
  const Answer answer(
      Program(64, 600).add({"solve"}, all(100)).add({"checkpoint"}, checkpoint).barrier().trace());
  ASSERT_THAT(answer.kinds(), Contains(Kind::kSlowdown)) << answer.page();
  EXPECT_EQ(answer.region(), "checkpoint");
}

TEST(Answers, WorkThatIsDealtOutVariesAsTheRestDoes) {
  std::mt19937 random;
  const auto factors = mapped(indexes(64 * kSteps),
                              [&](size_t) { return 0.7 + 0.6 * random() / std::mt19937::max(); });
  const auto with = [&](double light, double heavy) {
    const auto train = [=](size_t step, uint32_t rank) {
      return (rank < 32 ? light : heavy) * factors[64 * step + rank];
    };
    return Program(64).add({"train"}, train).barrier();
  };
  const Answer answer(with(400, 600).trace());
  const double dealt_ns = with(400, 600).wall_ns() - with(500, 500).wall_ns();
  EXPECT_NEAR(answer.finding().dealt_out.value().ns / dealt_ns, 1, 0.1) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("if that work must be dealt out"));
}

TEST(Answers, ARankThatRunsOnAloneIsTheFinding) {
  // Each tick is full on every rank that still runs.
  const auto in_share = [](double own, double others) {
    return [=](size_t tick, uint32_t rank) { return rank == 3 ? own : tick < 40 ? others : 0; };
  };
  const Program program =
      Program(8, 64).add({"advect"}, in_share(75, 60)).add({"mix"}, in_share(25, 40));
  const Answer answer(
      program.trace(program.builder({}).depart({{{0, 3}, {4, 4}}, 40}), {.tick_ns = 100'000'000}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kRunsOn)) << answer.page();
  EXPECT_THAT(answer.finding().ranks, ElementsAre(3));
  EXPECT_EQ(answer.region(), "advect");
  EXPECT_NEAR(answer.finding().lost_ns, 2400 * kMs, 100 * kMs);
  EXPECT_NEAR(answer.report.account.finished_ns, 2100 * kMs, kMs);
  EXPECT_NEAR(answer.report.account.work_ns, 4300 * kMs, 20 * kMs);
}

TEST(Answers, RanksThatFinishJustWhereAPartBeginsAreIdleInIt) {
  const auto solve = [](size_t tick, uint32_t) { return tick < 32 ? 100 : 0; };
  const auto output = [](size_t tick, uint32_t rank) { return tick >= 32 && rank == 0 ? 100 : 0; };
  const Program program = Program(4, 64).add({"solve"}, solve).add({"output"}, output);
  const Answer answer(
      program.trace(program.builder({}).depart({{{1, 3}}, 32}), {.tick_ns = 100'000'000}));
  ASSERT_EQ(answer.report.parts.size(), 2);
  EXPECT_NEAR(answer.report.account.finished_ns, 2400 * kMs, kMs);
  EXPECT_NEAR(answer.report.account.work_ns, 4000 * kMs, 20 * kMs);
  EXPECT_NEAR(answer.finding().dealt_out.value().ns, 2400 * kMs, 100 * kMs) << answer.page();
}

Program sweep(uint32_t ranks, double each_ms) {
  return Program(ranks, 150).add({"advect"}, all(20)).in_turn({"sweep"}, all(each_ms)).barrier();
}

TEST(Answers, ASweepIsTurnsWhereverTheTicksCutIt) {
  for (const double tick_ms : {20, 23, 26, 40, 50, 80, 110}) {
    const Answer answer(sweep(16, 6.25).trace_in_ticks(tick_ms));
    EXPECT_THAT(answer.kinds(), ElementsAre(Kind::kTurns)) << tick_ms << answer.page();
  }
}

TEST(Answers, ASweepOfFewRanksIsTurns) {
  for (const uint32_t ranks : {2, 3, 4, 7}) {
    const Answer answer(sweep(ranks, 25).trace());
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kTurns)) << answer.page();
    EXPECT_NEAR(answer.saved_ms_a_step(), 25 * (ranks - 1), 2.5 * ranks);
  }
}

TEST(Answers, InTicksARankThatIsSlowInSpellsIsNotSoThroughout) {
  const auto text = [](size_t spell) {
    const auto load = [=](size_t step, uint32_t of) {
      return of == 2 && step / spell % 2 == 0 ? 90 : 60;
    };
    return Answer(Program(16, 300).add({"advect"}, load).barrier().trace_in_ticks(80)).text();
  };
  EXPECT_THAT(text(30), Not(HasSubstr("over the whole run")));
  EXPECT_THAT(text(300), HasSubstr("over the whole run"));
}

TEST(Answers, InTicksCheckpointsAreOneFinding) {
  const auto output = [](size_t step, uint32_t of) { return step % 10 == 9 && of == 0 ? 1300 : 0; };
  const Answer answer(Program(16, 100)
                          .add({"advect"}, all(400))
                          .add({"output"}, output)
                          .barrier()
                          .trace_in_ticks(80));
  ASSERT_EQ(answer.kinds().size(), 1) << answer.page();
  EXPECT_NEAR(answer.finding().lost_ns, 13e9, 1.5e9);
}

TEST(Answers, InTicksDelaysThatPassAmongNeighboursAreTheirSources) {
  const auto solve = [](size_t step, uint32_t of) {
    return of == 2 && step % 20 == 10 + step / 20 ? 300 : 100;
  };
  for (const double tick_ms : {20, 40}) {
    const Answer answer(Program(4, 100).add({"solve"}, solve).halo().trace_in_ticks(tick_ms));
    ASSERT_EQ(answer.kinds().size(), 1) << answer.page();
    EXPECT_THAT(answer.finding().ranks, ElementsAre(2));
    EXPECT_NEAR(answer.finding().lost_ns, 1e9, 0.2e9) << answer.page();
  }
}

TEST(Answers, ATeamThatIsDoneEarlierIsNotOutsideAnyRegion) {
  const auto same_team = [](size_t, uint32_t a, uint32_t b) { return a / 4 == b / 4; };
  const Program program = Program(8)
                              .add({"advect"}, some({0, 1}, 100, 20))
                              .wait_for(same_team)
                              .add({"mix"}, some({1, 1}, 100, 20))
                              .wait_for(same_team, "gather");
  const Answer answer(program.trace(program.builder({})));
  EXPECT_NEAR(answer.report.account.finished_ns, kSteps * 80 * kMs, kSteps * 4 * kMs)
      << answer.page();
  EXPECT_LT(answer.report.account.untimed_ns, kSteps * 4 * kMs);
}

TEST(Answers, ARankThatIsSlowOutsideAnyRegionIsNamed) {
  // Rank 3 takes 60 ms for what is not timed, and the others 30 ms.
  Grid grid(kSteps, 2, {0, 8});
  for (size_t step = 0; step < kSteps; ++step) {
    std::ranges::fill(grid.line(step, 0), 20 * kMs);
    std::ranges::fill(grid.line(step, 1), 31 * kMs);
    grid.line(step, 1)[3] = kMs;
  }
  const Answer answer(query::TraceBuilder({.ranks = 8})
                          .add_steps({{"mix"}, {"barrier", RegionKind::kWait}}, grid,
                                     {.wall_ns = std::vector<int64_t>(kSteps, 81 * kMs)})
                          .end()
                          .open());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kUntimedWork)) << answer.page();
  EXPECT_THAT(answer.finding().ranks, ElementsAre(3));
  EXPECT_NEAR(answer.saved_ms_a_step(), 30, 1);
  EXPECT_LT(answer.report.account.turns_ns, kSteps * kMs);
}

TEST(Answers, ASmallLossWithAPatternIsNoAllClear) {
  const auto answer_to = [](const Program::Times& ms) {
    return Answer(Program(64, 256).add({"solve"}, ms).barrier().trace());
  };
  const Answer even = answer_to(all(100));
  EXPECT_THAT(flowing(even), HasSubstr("No process or host stands out."));
  EXPECT_THAT(flowing(even), HasSubstr("has no pattern that the trace shows"));

  const Answer graded = answer_to([](size_t, uint32_t rank) { return 100 + 5.5 * draw(rank, 0); });
  ASSERT_THAT(graded.kinds(), IsEmpty());
  EXPECT_THAT(flowing(graded), HasSubstr("some of it stays on the same ranks"));

  const Answer periodic = answer_to([](size_t step, uint32_t rank) {
    return 100 + (step % 16 == 5 ? 30 * draw(step, rank) : 0);
  });
  EXPECT_THAT(flowing(periodic), Not(HasSubstr("no pattern")));
}

TEST(Answers, ASampleTellsSlowRanksThatTakeTurnsApart) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank == (step / 64 % 5 == 2 ? 7U : 40U) ? 200 : 100;
  };
  const Answer answer(Program(64, 1280).add({"solve"}, solve).barrier().trace(), {}, {0, 0});
  ASSERT_THAT(answer.kinds(), ::testing::SizeIs(2)) << answer.page();
  EXPECT_THAT(answer.finding(0).ranks, ElementsAre(40));
  EXPECT_EQ(answer.finding(0).touched_steps, 1024);
  EXPECT_THAT(answer.finding(1).ranks, ElementsAre(7));
  EXPECT_EQ(answer.finding(1).touched_steps, 256);
  EXPECT_THAT(flowing(answer), Not(HasSubstr("throughout")));
}

TEST(Answers, ARankThatIsSlowInMostStepsIsNotSlowThroughout) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank == 3 && step / 16 % 4 != 2 ? 150 : 100;
  };
  const Answer answer(Program(32, 256).add({"solve"}, solve).barrier().trace());
  EXPECT_THAT(answer.finding().ranks, ElementsAre(3));
  EXPECT_THAT(answer.text(), Not(HasSubstr("throughout")));
}

TEST(Answers, RegionsThatOverlapAreScaledToTheClock) {
  Grid grid(kSteps, 1, {0, 4});
  for (size_t step = 0; step < kSteps; ++step) {
    std::ranges::fill(grid.line(step, 0), 40 * kMs);
    grid.line(step, 0)[0] = 80 * kMs;
  }
  const Answer answer(
      query::TraceBuilder({.ranks = 4})
          .add_steps({{"kernels"}}, grid, {.wall_ns = std::vector<int64_t>(kSteps, 20 * kMs)})
          .end()
          .open());
  EXPECT_NEAR(answer.saved_ms_a_step(), 10, 0.5) << answer.page();
  EXPECT_NEAR(answer.report.account.imbalance_ns, kSteps * 7.5 * kMs, kMs);
  EXPECT_THAT(caveats(answer.report), Contains(HasSubstr("scaled down")));
}

TEST(Answers, AWaitForWorkThatIsAddedTooCountsOnce) {
  Grid grid(kSteps, 3, {0, 8});
  for (size_t step = 0; step < kSteps; ++step) {
    for (uint32_t rank = 0; rank < 8; ++rank) {
      grid.line(step, 0)[rank] = grid.line(step, 1)[rank] = (rank == 3 ? 60 : 40) * kMs;
      grid.line(step, 2)[rank] = (rank == 3 ? 1 : 21) * kMs;
    }
  }
  const Answer answer(
      query::TraceBuilder({.ranks = 8})
          .add_steps({{"kernel"}, {"sync", RegionKind::kWait}, {"barrier", RegionKind::kWait}},
                     grid, {.wall_ns = std::vector<int64_t>(kSteps, 61 * kMs)})
          .end()
          .open());
  EXPECT_NEAR(answer.saved_ms_a_step(), 20, 1) << answer.page();
  EXPECT_NEAR(answer.report.account.communication_ns, kSteps * kMs, kSteps * 0.2 * kMs);
  EXPECT_THAT(caveats(answer.report), ElementsAre(HasSubstr("that in sync")));
  EXPECT_THAT(notes(answer.report), ::testing::IsEmpty());
}

TEST(Answers, AClimbIsDatedFromWhereItBegins) {
  const auto solve = [](size_t step, uint32_t rank) {
    return 100 + (rank == 5 ? 2.0 * std::min<size_t>(step, 40) : 0);
  };
  const Answer answer(Program(32, 200).add({"solve"}, solve).barrier().trace());
  EXPECT_LE(answer.finding().steps.first - answer.finding().climbing_steps, 4) << answer.page();
}

}  // namespace
}  // namespace laggard::analysis
