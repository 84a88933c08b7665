// Runs whose values alone would give a false cause or a false all-clear.
#include "analysis/report/unseen.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "format/process_facts.h"
#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;
using State = Whereabouts::State;

constexpr int64_t kTickNs = 40'000'000;
constexpr size_t kTicks = 256;
constexpr size_t kHealthyTicks = 56;
constexpr int64_t kHangMs = (kTicks - kHealthyTicks) * kTickNs / 1'000'000;

// Four even ranks, until all but rank 3 wait to the end. That one stays in `relax`, or has left.
query::Trace hung(bool has_left) {
  const std::vector<Region> regions = {{"fluxes"}, {"relax"}, {"allreduce", RegionKind::kWait}};
  Grid grid(kTicks, regions.size(), {0, 4});
  for (size_t tick = 0; tick < kTicks; ++tick) {
    for (uint32_t rank = 0; rank < 4; ++rank) {
      if (tick < kHealthyTicks) {
        grid.line(tick, 0)[rank] = kTickNs * 9 / 10;
        grid.line(tick, 2)[rank] = kTickNs / 10;
      } else if (rank < 3 || !has_left) {
        grid.line(tick, rank < 3 ? 2 : 1)[rank] = kTickNs;
      }
    }
  }
  query::TraceBuilder builder({.ranks = 4});
  if (has_left) builder.depart({{{3, 1}}, kHealthyTicks});
  const Whereabouts stuck = {{{3, 1}}, 1, State::kDead, "relax", false, kHangMs, kHangMs};
  const Whereabouts left = {{{3, 1}}, 1, State::kFinished, "", false, kHangMs, kHangMs};
  const Whereabouts waiting = {{{0, 3}}, 3, State::kDead, "allreduce", true, kHangMs, kHangMs};
  return builder.add_steps(regions, grid, {.tick_ns = kTickNs})
      .end(format::End::INTERRUPTED, {waiting, has_left ? left : stuck})
      .open();
}

TEST(Unseen, ALagAtTheEndOfEachLongStepIsAnOverload) {
  const Answer answer(
      Program(8, 15).add({"solve"}, some({2, 1}, 1200, 1000)).barrier().trace_in_ticks(80));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_GT(answer.finding().saving().most_ns, 2.7e9);
}

TEST(Unseen, TimeThatIsAddedAtTheEndGivesTheLastStepNoLength) {
  constexpr size_t kDone = 60;
  Grid grid(kDone + 1, 2, {0, 4});
  for (size_t step = 0; step < kDone; ++step) std::ranges::fill(grid.line(step, 0), kTickNs);
  grid.line(kDone, 1)[0] = 40 * kTickNs;
  std::vector<int64_t> walls_ns(kDone, kTickNs);
  walls_ns.push_back(kTickNs / 1000);
  const Answer answer(query::TraceBuilder({.ranks = 4})
                          .depart({{{1, 3}}, kDone})
                          .add_steps({{"solve"}, {"gpu"}}, grid, {.wall_ns = walls_ns})
                          .end()
                          .open());
  EXPECT_THAT(answer.kinds(), ElementsAre()) << answer.page();
  EXPECT_EQ(answer.report.account.finished_ns, 0);
  EXPECT_NEAR(answer.report.added_ns, 40 * kTickNs, 1);
  EXPECT_NEAR(answer.report.loads[1].max_ns, 40 * kTickNs, kTickNs);
}

// Four even ranks end 60 steps of 40 ms, and are killed so much later.
query::Trace killed_after_steps(int64_t ms, std::vector<Whereabouts> places,
                                const std::optional<format::Alert>& alert = {}) {
  constexpr int64_t kDone = 60;
  Grid grid(kDone, 2, {0, 4});
  for (size_t step = 0; step < kDone; ++step) {
    std::ranges::fill(grid.line(step, 0), kTickNs * 99 / 100);
    std::ranges::fill(grid.line(step, 1), kTickNs / 100);
  }
  for (Whereabouts& place : places) place.shortest_ms = place.longest_ms = ms;
  query::TraceBuilder builder({.ranks = 4});
  if (alert) builder.add_alert(*alert);
  return builder
      .add_steps({{"relax"}, {"allreduce", RegionKind::kWait}}, grid,
                 {.wall_ns = std::vector<int64_t>(kDone, kTickNs)})
      .end(format::End::INTERRUPTED, places)
      .open();
}

std::vector<Whereabouts> waiting_for_rank_3(State state, const std::string& region) {
  return {{{{0, 3}}, 3, State::kDead, "allreduce", true}, {{{3, 1}}, 1, state, region}};
}

TEST(Unseen, AHangAfterTheLastStepIsAFindingAndCountsInTheRunsLength) {
  const Answer answer(killed_after_steps(21'600, waiting_for_rank_3(State::kDead, "relax")));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStandstill)) << answer.page();
  EXPECT_THAT(answer.text(),
              HasSubstr("rank 3 did not come out of relax for 21.6 s after step 59"));
  EXPECT_THAT(headline(answer.report), HasSubstr("The run took 24.0 s"));
  EXPECT_NEAR(answer.report.account.hung_ns, 16.2e9, 1);
  EXPECT_NEAR(sum_of(parts_of(answer.report), &AccountPart::ns), 24e9, 1e3);
}

// Rank 3 is stopped so many milliseconds after the end of those steps.
format::Alert stop_in_step(uint64_t step, int64_t ms) {
  format::Alert alert;
  *alert.mutable_ranks() = format::to_runs(std::vector<RankRange>{{3, 1}});
  alert.set_count(1);
  alert.set_region("relax");
  alert.set_step(step);
  alert.set_since_unix_ms(killed_after_steps(0, {}).time_of(59).end_unix_ms + ms);
  alert.set_raised_unix_ms(alert.since_unix_ms() + 12'000);
  *alert.add_whereabouts() = format::to_message({{{3, 1}}, 1, State::kStopped, "relax"});
  *alert.add_whereabouts() = format::to_message({{{0, 3}}, 3, State::kRunning, "allreduce", true});
  return alert;
}

// Slurm wakes it before the kill, so that it joins the others.
TEST(Unseen, AHangThatOnlyItsAlertShowsIsAFinding) {
  const Answer answer(killed_after_steps(5, {{{{0, 4}}, 4, State::kDead, "allreduce", true}},
                                         stop_in_step(60, 20)));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStandstill)) << answer.page();
  EXPECT_THAT(answer.finding().ranks, ElementsAre(3));
  EXPECT_THAT(answer.text(), HasSubstr("stood still for 12.0 s after step 59"));
  EXPECT_THAT(answer.text(), HasSubstr("had stopped rank 3 in relax"));
  EXPECT_THAT(answer.page(), HasSubstr("The run ended while it hung."));
}

TEST(Unseen, AHangWhoseRecoveryWasNotSavedDidNotEndTheRun) {
  const Answer answer(killed_after_steps(5, {{{{0, 4}}, 4, State::kDead, "allreduce", true}},
                                         stop_in_step(10, -100'000)));
  EXPECT_THAT(answer.kinds(), ElementsAre()) << answer.page();
  EXPECT_THAT(answer.page(), ::testing::Not(HasSubstr("while it hung")));
}

TEST(Unseen, AHangAfterTheLastStepNamesTheRankThatHadLeft) {
  const Answer answer(killed_after_steps(21'600, waiting_for_rank_3(State::kFinished, "")));
  EXPECT_THAT(answer.text(), HasSubstr("but rank 3 had already ended"));
}

TEST(Unseen, LongTimeAfterTheLastStepWithNoWaitGetsNoAllClear) {
  const Answer answer(killed_after_steps(21'600, {{{{0, 4}}, 4, State::kDead, "relax"}}));
  EXPECT_THAT(mapped(find_unseen(answer.report), &Unseen::name), ElementsAre("tails"));
  EXPECT_THAT(answer.page(), HasSubstr("no all-clear"));
  EXPECT_THAT(headline(answer.report), HasSubstr("These steps took 2.40 s"));
}

TEST(Unseen, ARunThatOutlivedADeathSaysHowManyFinished) {
  const Answer answer(killed_after_steps(
      0, {{{{0, 3}}, 3, State::kFinished}, {{{3, 1}}, 1, State::kDead, "relax"}}));
  EXPECT_THAT(answer.page(), HasSubstr("1 died and 3 finished"));
}

TEST(Unseen, AKillInTheMiddleOfAStepIsNoHang) {
  const Answer answer(killed_after_steps(30, waiting_for_rank_3(State::kDead, "relax")));
  EXPECT_THAT(answer.page(), HasSubstr("No process or host stands out."));
}

TEST(Unseen, RanksThatALauncherEndsASecondAfterADeathHaveNotHung) {
  const Answer answer(killed_after_steps(1'100, waiting_for_rank_3(State::kDead, "relax")));
  EXPECT_THAT(find_unseen(answer.report).at(0).text, HasSubstr("after their last saved steps."));
  const Answer busy(killed_after_steps(21'600, {{{{0, 4}}, 4, State::kDead, "relax"}}));
  EXPECT_THAT(find_unseen(busy.report).at(0).text, HasSubstr("may have hung"));
}

TEST(Unseen, AnEndlessLoopIsAHangAndNoWorkToDealOut) {
  const Answer answer(hung(false));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStandstill)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("Hang: rank 3 did not come out of relax"));
  EXPECT_THAT(answer.text(), HasSubstr("the others waited in allreduce"));
  EXPECT_FALSE(answer.finding().dealt_out);
  EXPECT_TRUE(answer.report.groups.empty());
  EXPECT_NEAR(answer.finding().lost_ns, kHangMs * kMs, kTickNs);
}

TEST(Unseen, WaitingForARankThatHasLeftIsAHangAndNoCommunication) {
  const Answer answer(hung(true));
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStandstill)) << answer.page();
  EXPECT_THAT(answer.text(), HasSubstr("but rank 3 had already ended"));
  EXPECT_NEAR(answer.report.account.hung_ns, 0.75 * kHangMs * kMs, kTickNs);
  EXPECT_LT(answer.report.account.communication_ns, 0.05 * answer.report.series.wall_ns);
}

TEST(Unseen, EvenTimeInAGpusDriverGetsNoAllClear) {
  for (const Nature nature : {Nature::kPlain, Nature::kInGpuLibrary, Nature::kBesideGpu}) {
    Region region = {"advance"};
    region.nature = nature;
    const Answer answer(Program(8).add(region, all(100)).barrier().trace());
    const bool is_seen = nature == Nature::kPlain;
    EXPECT_EQ(sees_all_work(answer.report), is_seen);
    EXPECT_EQ(headline(answer.report).find("which is good") != std::string::npos, is_seen);
    EXPECT_EQ(answer.page().find("stands out") != std::string::npos, is_seen);
    EXPECT_EQ(answer.page().find("does not see the GPU") == std::string::npos, is_seen);
  }
}

TEST(Unseen, ThreadsThatOutnumberTheirCoresTakeThemFromEachOther) {
  const auto text = [](uint32_t cores) {
    const Program program = Program(2, 64).add({"transport"}, all(100)).barrier();
    query::TraceBuilder builder = program.builder({});
    builder.set_groups({{"all", {{0, 2}}}}, 2, cores);
    const Interference crowded = {{{0, 2}}, {0, 64}, 3'200'000'000};
    return Answer(program.trace(builder, {.interference = {crowded}})).text();
  };
  EXPECT_THAT(text(1), HasSubstr("Too few cores"));
  EXPECT_THAT(text(1), HasSubstr("has 2 threads but is bound to 1 core,"));
  EXPECT_THAT(text(0), HasSubstr("Core taken away"));
}

}  // namespace
}  // namespace laggard::analysis
