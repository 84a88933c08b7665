// What the report concludes, on runs whose causes are known.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include <random>

#include "support/planted_run.h"
#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

TEST(Causes, PhasesThatCancelAreTurnsAndEachIsNamed) {
  const Answer answer(Program(64)
                          .add({"particles"}, some({0, 16}, 80, 20))
                          .barrier()
                          .add({"fields"}, some({48, 16}, 80, 20))
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kOverloaded));
  EXPECT_NEAR(answer.saved_ms_a_step(0), 45, 3);
  EXPECT_NEAR(answer.saved_ms_a_step(1), 45, 3);
  const Account& account = answer.report.account;
  EXPECT_NEAR(account.turns_ns / kSteps, 60 * kMs, 3 * kMs);
  EXPECT_NEAR(account.work_ns + account.imbalance_ns + account.turns_ns + account.communication_ns +
                  account.held_ns + account.untimed_ns,
              answer.report.series.wall_ns, 1);
}

TEST(Causes, TheSecondIsPricedWithTheFirstFixed) {
  const Answer answer(Program(64)
                          .add({"solve"}, some({16, 8}, 140, 100))
                          .add({"chemistry"}, some({41, 3}, 40, 8))
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kOverloaded));
  EXPECT_THAT(answer.text(0),
              HasSubstr("host2 (ranks 16-23) took 40% longer than the others in solve"));
  EXPECT_NEAR(answer.saved_ms_a_step(0), 9, 2);
  EXPECT_NEAR(answer.saved_ms_a_step(1), 31, 2);
}

TEST(Causes, OneOfTwoRanksIsSlowInItsOwnRegionAlone) {
  for (const double slow_ms : {20, 40, 80}) {
    const Answer answer(Program(2)
                            .add({"solve"}, some({1, 1}, slow_ms, 10))
                            .add({"pack"}, all(11))
                            .barrier()
                            .trace());
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded)) << slow_ms;
    EXPECT_EQ(to_json(answer.report)["findings"][0]["region"], "solve") << slow_ms;
    EXPECT_THAT(answer.text(), Not(HasSubstr("pack"))) << slow_ms;
  }
}

TEST(Causes, HostsThatAreUnknownAreNotBlamed) {
  const Program program = Program(64).add({"solve"}, some({16, 8}, 140, 100)).barrier();
  const Answer answer(program.trace(program.builder({.has_clock = false, .has_hosts = false})));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_TRUE(to_json(answer.report)["findings"][0]["host"].is_null());
}

TEST(Causes, APlaceOnEachHostAndAPeriodAreNamedInWidenedWindowsToo) {
  const auto output = [](size_t step, uint32_t rank) {
    return step % 6 == 5 && rank % 8 == 0 ? 300 : 0;
  };
  const Program program = Program(256).add({"solve"}, all(100)).add({"output"}, output).barrier();
  for (const uint32_t window_steps : {1, 4}) {
    const Answer answer(program.trace(program.builder(), {.window_steps = window_steps}));
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kPeriodicWork));
    EXPECT_THAT(answer.text(), HasSubstr("the first rank of each host"));
    EXPECT_THAT(answer.text(), HasSubstr("in output every 6 steps from step 5"));
    EXPECT_NEAR(answer.saved_ms_a_step(), 49, 3);
  }
}

TEST(Causes, ASlowLinkIsBlamedThoughItIsAWait) {
  const Answer answer(Program(64)
                          .add({"solve"}, all(100))
                          .add({"halo", RegionKind::kWait}, some({40, 8}, 75, 3))
                          .barrier()
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowCommunication));
  EXPECT_THAT(answer.text(), HasSubstr("host5"));
  EXPECT_NEAR(answer.saved_ms_a_step(), 72, 4);
}

TEST(Causes, WaitingHiddenInWorkDoesNotHideTheSlowRank) {
  const Answer answer(Program(16)
                          .add({"load"}, some({11, 1}, 60, 10))
                          .barrier({"backward"})
                          .add({"backward"}, all(8))
                          .trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_THAT(answer.report.findings[0].ranks, ElementsAre(11));
  EXPECT_THAT(caveats(answer.report), ::testing::Contains(HasSubstr("inside backward")));
}

TEST(Causes, ASlowdownOfAllRanksAndASlowFirstStepAreFound) {
  const auto history = [](size_t step, uint32_t) { return 10 + 2.0 * step; };
  const Answer growing(
      Program(32).add({"solve"}, all(100)).add({"history"}, history).barrier().trace());
  ASSERT_THAT(growing.kinds(), ElementsAre(Kind::kSlowdown));
  EXPECT_THAT(growing.text(), HasSubstr("steadily slower in history"));

  const auto solve = [](size_t step, uint32_t rank) {
    return step == 0 ? 5000 + 100 * rank : rank == 7 ? 130 : 100;
  };
  const Answer start(Program(32).add({"solve"}, solve).barrier().trace());
  ASSERT_THAT(start.kinds(), ElementsAre(Kind::kSlowdown, Kind::kOverloaded));
  EXPECT_EQ(start.report.findings[0].steps, (StepRange{0, 1}));
}

TEST(Causes, ALongStepNamesEachRegionThatItsSavingCounts) {
  const auto load = [](size_t step, uint32_t) { return step == 0 ? 5000 : 100; };
  const auto solve = [](size_t step, uint32_t) { return step == 0 ? 2100 : 100; };
  const Answer answer(Program(32).add({"load"}, load).add({"solve"}, solve).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown));
  EXPECT_THAT(answer.text(), HasSubstr("in load at step 0"));
  EXPECT_THAT(answer.text(), HasSubstr("Some of the loss is in solve."));
}

TEST(Causes, ACostThatAllPayAtIntervalsIsNamedAndItsJitterIsNot) {
  const auto load = [](size_t step, uint32_t rank) {
    return step % 40 == 0 ? 3000 + 500 * draw(step, rank) : 4;
  };
  const Answer answer(
      Program(32, 400).add({"load"}, load).add({"train"}, all(300)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowdown)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("in load every 40 steps"));
  EXPECT_NEAR(answer.saved_ms_a_step(), 80, 8);
}

TEST(Causes, RanksThatStallByChanceAreNotNamed) {
  const auto cosp = [](size_t step, uint32_t rank) {
    return step % 6 == 0 && draw(step, rank) < 0.06 ? 200 : 5;
  };
  const Answer answer(
      Program(64, 300).add({"cosp"}, cosp).add({"rest"}, all(100)).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
  EXPECT_THAT(answer.finding().ranks, IsEmpty());
  EXPECT_EQ(answer.finding().period, 6U);
}

TEST(Causes, GroupsAreComparedAmongThemselvesAndCanBeSelected) {
  const auto coupled = [](double ocean_ms) {
    const Program program = Program(32)
                                .add({"air"}, some({0, 20}, 200, 0))
                                .add({"sea"}, some({20, 12}, ocean_ms, 0))
                                .barrier();
    return program.trace(
        program.builder().set_groups({{"air", {{0, 20}}}, {"sea", {{20, 12}}}}, 4));
  };
  EXPECT_THAT(Answer(coupled(200)).kinds(), IsEmpty());
  const Answer uneven(coupled(100));
  ASSERT_THAT(uneven.kinds(), ElementsAre(Kind::kSlowGroup));
  EXPECT_EQ(uneven.report.findings[0].ranks.size(), 20U);
  EXPECT_EQ(uneven.report.cores, 128U);
  const Answer sea(coupled(100), {.steps = "", .ranks = "", .regions = {}, .group = "sea"});
  EXPECT_THAT(sea.kinds(), IsEmpty());
  EXPECT_GT(sea.report.series.work.balance(), 0.95);
}

TEST(Causes, ALoneRankThatWorksTooCanWaitForASlowGroup) {
  const Program program =
      Program(4).add({"forces"}, some({0, 3}, 100, 0)).add({"mesh"}, some({3, 1}, 65, 0)).barrier();
  const Answer answer(program.trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowGroup));
  EXPECT_THAT(answer.report.findings[0].ranks, ElementsAre(0, 1, 2));
  EXPECT_NEAR(answer.saved_ms_a_step(), 35, 3);
  for (const size_t column : {0, 1}) EXPECT_GT(answer.report.loads[column].balance(), 0.97);
}

TEST(Causes, ThoseThatABusierServerWaitsForAtFirstAreNoSlowGroup) {
  const auto serve = [](size_t step, uint32_t rank) { return rank == 3 && step >= 12 ? 150 : 0; };
  const Answer answer(
      Program(4).add({"compute"}, some({0, 3}, 100, 0)).add({"serve"}, serve).barrier().trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kSlowGroup));
  EXPECT_THAT(answer.report.findings[0].ranks, ElementsAre(3));
}

TEST(Causes, TheUpperPartOfALoadThatVariesByDegreesIsNoSet) {
  std::mt19937 random(1);
  std::vector<double> loads;
  for (uint32_t rank = 0; rank < 1024; ++rank)
    loads.push_back(100 + 6 * std::sin(rank / 40.0) + (random() % 100) * (random() % 100) / 500.0);
  const auto work = [&](size_t, uint32_t rank) { return loads[rank]; };
  const Answer answer(Program(1024, 64).add({"work"}, work).barrier().trace());
  EXPECT_THAT(answer.kinds(), Not(::testing::Contains(Kind::kSlowHost)));
  EXPECT_THAT(answer.kinds(), ::testing::Contains(Kind::kLastingDifferences));
}

TEST(Causes, ARankThatFinishedMakesNoOtherOverloaded) {
  const auto work = [](size_t step, uint32_t rank) { return rank < 2 && step >= 40 ? 0 : 50; };
  const Program program = Program(4).add({"work"}, work);
  const Answer answer(program.trace(program.builder().depart({{{0, 2}}, 40})));
  EXPECT_THAT(answer.kinds(), ElementsAre(Kind::kRunsOn));
  EXPECT_GT(answer.report.series.work.balance(), 0.95);
  EXPECT_THAT(notes(answer.report), ElementsAre(HasSubstr("finished after step 39")));
  EXPECT_THAT(caveats(answer.report), ElementsAre(HasSubstr("communication was not seen")));
  EXPECT_THAT(headline(answer.report), Not(HasSubstr("good")));
}

TEST(Causes, TheTimeAfterADeathIsNoCostOfImbalance) {
  const auto work = [](size_t step, uint32_t rank) { return rank < 2 && step >= 64 ? 0 : 50; };
  const Program program = Program(4).add({"work"}, work);
  const Answer answer(program.trace(program.builder().depart({{{0, 2}}, 64, ProcessState::kDied})));
  EXPECT_THAT(headline(answer.report), HasSubstr("25% lost with processes that died"));
  EXPECT_THAT(headline(answer.report), Not(HasSubstr("finish")));
}

TEST(Causes, ACoreTakenAwayIsToldFromMoreWork) {
  const auto work = [](size_t step, uint32_t rank) {
    return rank == 2 && step >= 20 && step < 50 ? 1000 : 500;
  };
  const Program program = Program(4).add({"work"}, work).barrier();
  const Interference spell = {{{2, 1}}, {20, 30}, 15'000'000'000};
  const Answer taken(program.trace(program.builder({}), {.interference = {spell}}));
  ASSERT_THAT(taken.kinds(), ElementsAre(Kind::kCoreTaken));
  EXPECT_EQ(taken.report.findings[0].steps, spell.steps);
  EXPECT_NEAR(taken.report.findings[0].lost_ns, 15e9, 1e9);
  EXPECT_THAT(Answer(program.trace(program.builder({}), {.scheduler_read = true})).text(),
              HasSubstr("No core was taken away"));
}

TEST(Causes, AStallOnACoreThatWasTakenAwayIsListedAndChargedOnce) {
  const auto work = [](size_t step, uint32_t rank) {
    return rank == 2 && step >= 40 && step < 43 ? 3000 : 500;
  };
  const Program program = Program(4).add({"work"}, work).barrier();
  const Interference stall = {{{2, 1}}, {40, 3}, 7'500'000'000};
  const Answer answer(program.trace(program.builder({}), {.interference = {stall}}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kCoreTaken));
  EXPECT_EQ(answer.report.findings[0].steps, stall.steps);
  EXPECT_NEAR(answer.report.findings[0].lost_ns, 7.5e9, 0.4e9);
  ASSERT_EQ(answer.report.stragglers.episodes.size(), 1U);
  const Episode& episode = answer.report.stragglers.episodes[0];
  EXPECT_EQ(episode.steps, stall.steps);
  EXPECT_THAT(episode.ranks, ElementsAre(2));
  EXPECT_NEAR(episode.excess_ns(), 7.5e9, 0.4e9);
}

TEST(Causes, AStopIsToldApartFromALostCoreOfTheSameRank) {
  const auto work = [](size_t step, uint32_t rank) {
    return rank != 2 ? 400 : step == 30 ? 5400 : 800;
  };
  const Program program = Program(8, 64).add({"work"}, work).barrier();
  const std::vector<Interference> intervals = {{{{2, 1}}, {0, 30}, 15'000'000'000},
                                               {{{2, 1}}, {30, 1}, 0, 5'000'000'000},
                                               {{{2, 1}}, {31, 33}, 16'500'000'000}};
  const Answer answer(program.trace(program.builder({}), {.interference = intervals}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kCoreTaken, Kind::kStopped));
  EXPECT_EQ(answer.report.findings[1].steps, (StepRange{30, 1}));
}

TEST(Causes, ALostCoreDoesNotHideAnOverloadOfTheSameRank) {
  const Program program = Program(8, 64).add({"work"}, some({2, 1}, 1000, 300)).barrier();
  const Interference spell = {{{2, 1}}, {0, 64}, 13'000'000'000};
  EXPECT_THAT(Answer(program.trace(program.builder({}), {.interference = {spell}})).kinds(),
              ElementsAre(Kind::kOverloaded, Kind::kCoreTaken));
}

TEST(Causes, ALostCoreIsPrintedHoweverLittleItCost) {
  const Program program = Program(8, 64).add({"work"}, some({2, 1}, 1000, 300)).barrier();
  const Interference spell = {{{5, 1}}, {20, 20}, 10'000'000'000};
  const Answer answer(program.trace(program.builder({}), {.interference = {spell}}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kCoreTaken));
  const std::string text = to_terminal(to_document(answer.report, "t", 1), &answer.report.timeline);
  EXPECT_THAT(text, HasSubstr("Core taken away: rank 5"));
  EXPECT_THAT(text, Not(HasSubstr("more finding")));
}

TEST(Causes, TicksShorterThanAStepBlameOnlyTheSlowRank) {
  const auto work = [](size_t tick, uint32_t rank) { return rank == 2 || tick % 3 == 0 ? 9.5 : 0; };
  const Program program = Program(8, 400).add({"work"}, work).barrier();
  const Answer answer(program.trace(program.builder({}), {.tick_ns = 10'000'000}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_THAT(answer.report.findings[0].ranks, ElementsAre(2));
  EXPECT_NEAR(answer.saved_ms_a_step(), 6.3, 0.5);
}

TEST(Causes, AStopInsideAWaitIsNoTurnAndLeavesAnOverloadWhole) {
  const auto stopped = [](size_t tick) { return tick >= 64 && tick < 256; };
  const auto work = [&](size_t tick, uint32_t rank) {
    return stopped(tick) ? 0 : rank == 2 ? 9.5 : 6;
  };
  const auto in_call = [&](RankRange ranks) {
    return
        [=](size_t tick, uint32_t rank) { return stopped(tick) && ranks.contains(rank) ? 9.5 : 0; };
  };
  const Program program = Program(8, 400)
                              .add({"work"}, work)
                              .add({"send", RegionKind::kWait}, in_call({5, 1}))
                              .barrier();
  std::vector<Interference> stop;
  for (const uint64_t first : {64, 128, 192})
    stop.push_back({{{5, 1}}, {first, 64}, 0, 640'000'000});
  const Answer answer(
      program.trace(program.builder({}), {.tick_ns = 10'000'000, .interference = stop}));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStopped, Kind::kOverloaded));
  EXPECT_THAT(answer.text(1), HasSubstr("over the whole run"));
  EXPECT_NEAR(answer.report.findings[1].lost_ns, 0.7e9, 0.07e9);
  EXPECT_NEAR(answer.report.account.held_ns, 1.85e9, 0.1e9);
  EXPECT_THAT(headline(answer.report), Not(HasSubstr("turns")));
}

TEST(Causes, RanksUnderTheMeanAreNotBlamedWhereWorkCanOnlyBeDealtOut) {
  const auto tasks = [](size_t step, uint32_t rank) {
    constexpr double kLoads[] = {0, 50, 110, 37, 0, 125, 0, 175};
    return 2 + kLoads[rank] * step / kSteps;
  };
  const Answer answer(Program(8).add({"tasks"}, tasks).trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kDrift)) << answer.page();
  EXPECT_THAT(answer.report.findings[0].ranks, ElementsAre(2, 5, 7));
  EXPECT_NEAR(answer.report.findings[0].lost_ns / answer.report.series.work.imbalance_ns(), 1,
              0.05);
}

TEST(Causes, NoiseThatComesInSpellsBlamesNobodyAndHidesNoHost) {
  std::mt19937 random;
  std::vector<std::vector<bool>> slowed(128);
  for (std::vector<bool>& steps : slowed) {
    steps.push_back(random() % 2 == 0);
    while (steps.size() < kSteps) steps.push_back(steps.back() != (random() % 40 == 0));
  }
  const auto blamed = [&](double host_ms) {
    const auto solve = [&](size_t step, uint32_t rank) {
      return (slowed[rank][step] ? 120 : 100) + (rank / 8 == 3 && step >= 50 ? host_ms : 0);
    };
    std::vector<Finding> findings =
        Answer(Program(128).add({"solve"}, solve).barrier().trace()).report.findings;
    std::erase_if(findings, [](const Finding& of) { return of.kind >= Kind::kLastingDifferences; });
    return findings;
  };
  EXPECT_THAT(blamed(0), IsEmpty());
  const std::vector<Finding> host = blamed(25);
  ASSERT_EQ(host.size(), 1U);
  EXPECT_EQ(host[0].kind, Kind::kSlowHost);
  EXPECT_EQ(host[0].steps, (StepRange{50, kSteps - 50}));
}

TEST(Causes, TwoThatShareRanksAndARegionKeepTheirOwnRanksAndTimes) {
  const auto solve = [](size_t step, uint32_t rank) {
    return 100 * (rank % 8 == 2 ? 1.35 : 1) * (rank / 8 == 4 ? 1 + 0.5 * step / kSteps : 1);
  };
  Answer answer(Program(128).add({"solve"}, solve).barrier().trace());
  std::ranges::sort(answer.report.findings, {}, &Finding::kind);
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kDrift));
  EXPECT_EQ(answer.report.findings[0].ranks.size(), 16U);
  EXPECT_THAT(answer.text(1), HasSubstr("host4 (ranks 32-39) got steadily slower"));
}

TEST(Causes, ASlowLinkIsFoundThoughALargerCauseHidesItLater) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank == 20 && step >= 60 ? 190 : 100;
  };
  const Answer answer(Program(64)
                          .add({"solve"}, solve)
                          .add({"halo", RegionKind::kWait}, some({40, 8}, 30, 2))
                          .barrier()
                          .trace());
  EXPECT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kSlowCommunication));
}

TEST(Causes, StallsOnAnyRankAreFoundInTicksShorterThanAStep) {
  const auto load = [](size_t step, uint32_t rank) {
    return step % 4 == 1 && rank == step * 7 % 31 ? 310 : 10;
  };
  const Answer answer(
      Program(32).add({"load"}, load).add({"solve"}, all(100)).barrier().trace_in_ticks(40));
  ASSERT_EQ(answer.finding().kind, Kind::kStalls) << answer.page();
  EXPECT_EQ(answer.region(), "load");
  EXPECT_NEAR(answer.finding().excess_ns, 300 * kMs, 30 * kMs);
  EXPECT_GT(answer.finding().saving().most_ns, 0.8 * 32 * 300 * kMs) << answer.page();
}

TEST(Causes, TiesBlameNobody) {
  std::mt19937 random;
  Grid grid(kSteps, 1, {0, 64});

  for (size_t step = 0; step < kSteps; ++step)
    std::ranges::generate(grid.line(step, 0), [&] { return 10'000'000 * (random() % 2); });
  EXPECT_THAT(Answer(query::TraceBuilder({.ranks = 64}).add_steps({{"solve"}}, grid).end().open())
                  .report.ranks,
              IsEmpty());
}

TEST(Causes, ARunTooLargeToDecodeIsAnsweredFromASample) {
  const auto solve = [](size_t step, uint32_t rank) {
    return rank / 8 == 3 && step >= 700 && step < 1100 ? 160 : 100;
  };
  const auto output = [](size_t step, uint32_t rank) {
    return rank == 0 && step % 50 == 9 ? 900 : 0;
  };
  const Program program = Program(64, 2000).add({"solve"}, solve).add({"output"}, output).barrier();
  const Answer answer(program.trace(), {}, {.decoded_values = 100'000, .held_values = 16'000});
  EXPECT_LE(answer.report.decoded_moments, 50U);
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kPeriodicWork, Kind::kSlowHost));
  EXPECT_EQ(answer.report.findings[0].period, 50U);
  EXPECT_EQ(answer.report.findings[1].steps, (StepRange{700, 400}));
  EXPECT_NEAR(answer.saved_ms_a_step(1), 12, 1);
}

TEST(Causes, PausesOfDifferentRanksInDifferentLayersOfAStepAddUp) {
  const auto model = [](double pause_ms) {
    Program program(16, 300);
    for (const uint32_t layer : indexes(12)) {
      program
          .add({"layers"},
               [=](size_t step, uint32_t rank) {
                 return 10 + (draw(step, 16 * layer + rank) < 0.008 ? pause_ms : 0);
               })
          .barrier();
    }
    return program;
  };
  const Answer answer(model(150).trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
  const double true_ns = model(150).wall_ns() - model(0).wall_ns();
  EXPECT_NEAR(answer.finding().lost_ns, true_ns, 0.05 * true_ns);
}

// Each rank's load is drawn anew every `period` steps, on top of a lasting one of up to
// `lasting_ms`.
query::Trace reshuffled(size_t period, uint32_t lasting_ms) {
  const auto solve = [&](size_t step, uint32_t rank) {
    std::minstd_rand random((step / period * 1000 + rank + 1) * 2654435761U % 1000003);
    random.discard(2);
    return 100 + random() % 60 + rank * 37 % 64 * lasting_ms / 64.0;
  };
  return Program(128, 1280).add({"solve"}, solve).barrier().trace();
}

constexpr Effort kLeastEffort = {.decoded_values = 1, .held_values = 1};

TEST(Causes, LoadThatMovesIsToldAsThatHoweverFewStepsCanBeAfforded) {
  for (const size_t period : {3, 4, 5, 10, 40})
    EXPECT_THAT(Answer(reshuffled(period, 0), {}, kLeastEffort).kinds(),
                ElementsAre(Kind::kLingering))
        << period;
  EXPECT_THAT(Answer(reshuffled(1, 0), {}, kLeastEffort).kinds(), ElementsAre(Kind::kNoise));
}

TEST(Causes, AFewStepsShowAsMuchOfLastingDifferencesAsAllDo) {
  const auto lasting_ms = [](const Effort& effort) {
    const Answer answer(reshuffled(20, 60), {}, effort);
    const std::vector<Kind> kinds = answer.kinds();
    EXPECT_THAT(kinds, ::testing::Contains(Kind::kLastingDifferences)) << answer.page();
    return answer.saved_ms_a_step(std::ranges::find(kinds, Kind::kLastingDifferences) -
                                  kinds.begin());
  };
  const double truth_ms = lasting_ms({});
  EXPECT_NEAR(lasting_ms(kLeastEffort), truth_ms, 0.3 * truth_ms);
}

// In the first, a refit finds a third cause in place of the one that it was given. In the second,
// two periods share some ranks.
TEST(Causes, NoneIsLostToARival) {
  for (const uint64_t seed : {44, 570}) {
    const testing::PlantedRun run(seed, {});
    const testing::Marks marks = run.mark(to_json(Answer(run.build().open()).report));
    EXPECT_EQ(marks.priced, std::ssize(run.causes())) << marks.remarks;
  }
}

// bench/causes marks many more.
TEST(Causes, PlantedOnesAreNamedAndPricedAndTheInnocentAreNotBlamed) {
  testing::Marks all;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const testing::PlantedRun run(seed, {.ranks = 64});
    const testing::Marks marks = run.mark(to_json(Answer(run.build().open()).report));
    all.causes += marks.causes;
    all.priced += marks.priced;
    EXPECT_TRUE(!run.causes().empty() || marks.unplanted == 0) << seed;
  }
  EXPECT_GT(all.causes, 50);
  EXPECT_GE(all.priced, 0.93 * all.causes);
}

}  // namespace
}  // namespace laggard::analysis
