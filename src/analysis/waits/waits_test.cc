// Ranks that do not all wait for each other.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

TEST(Waits, DelaysThatOverlapRaiseNeitherTheWallTimeNorTheSaving) {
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

// On a grid of 2 by 4 by 8 with open edges.
bool are_neighbours(size_t /*step*/, uint32_t a, uint32_t b) {
  const auto apart = [&](int stride, int count) {
    return std::abs(static_cast<int>(a) / stride % count - static_cast<int>(b) / stride % count);
  };
  return apart(1, 8) + apart(8, 4) + apart(32, 2) == 1;
}

bool are_in_a_team_or_meet(size_t step, uint32_t a, uint32_t b) {
  return a / 16 == b / 16 || step % 20 == 19;
}

// As on an unstructured mesh, which no search can find.
bool are_drawn_neighbours(size_t /*step*/, uint32_t a, uint32_t b) {
  return draw(std::min(a, b), std::max(a, b)) < 0.04;
}

// Each rank states the neighbours of the rank so far on.
Answer with_stated_neighbours(const Program& program, uint32_t shift) {
  std::vector<format::OwnTraffic> ranks(64);
  for (uint32_t rank = 0; rank < ranks.size(); ++rank) {
    format::OwnTraffic::Site& site = *ranks[rank].add_sites();
    site.set_name("exchange");
    site.set_is_stated(true);
    site.set_calls(1);
    for (uint32_t other = 0; other < ranks.size(); ++other) {
      if (other != rank && are_drawn_neighbours(0, (rank + shift) % 64, other))
        site.mutable_partners()->add_offsets(static_cast<int>(other - rank));
    }
  }
  return Answer(program.trace(program.builder().set_traffic(ranks)));
}

TEST(Waits, RecordedPartnersGiveOneTrueFigureAndStaleOnesAreLeftOut) {
  const Program program = delayed(60).wait_for(are_drawn_neighbours);
  const double truth_ns = program.wall_ns() - delayed(0).wait_for(are_drawn_neighbours).wall_ns();
  const Saving recorded = with_stated_neighbours(program, 0).finding().saving();
  EXPECT_NEAR(recorded.least_ns / truth_ns, 1, 0.1);
  EXPECT_NEAR(recorded.most_ns / truth_ns, 1, 0.1);
  const double searched_ns = Answer(program.trace()).report.account.communication_ns;
  EXPECT_GT(searched_ns, truth_ns / 2);
  EXPECT_EQ(with_stated_neighbours(program, 7).report.account.communication_ns, searched_ns);
}

TEST(Waits, GridsAndTeamsAreFoundSoThatASavingIsOneTrueFigure) {
  for (const auto partners : {are_neighbours, are_in_a_team_or_meet}) {
    const Program program = delayed(60).wait_for(partners);
    const double truth_ns = program.wall_ns() - delayed(0).wait_for(partners).wall_ns();
    const Answer answer(program.trace());
    ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
    EXPECT_NEAR(answer.finding().lost_ns / truth_ns, 1, 0.07);
    EXPECT_THAT(answer.text(), ::testing::Not(::testing::HasSubstr(") to ")));
    EXPECT_LE(answer.finding().saving().least_ns, truth_ns);
    EXPECT_GE(answer.finding().saving().most_ns, truth_ns);
    EXPECT_LE(answer.finding().saving().most_ns - answer.finding().saving().least_ns,
              0.07 * truth_ns);
  }
  const Answer teams(delayed(60).wait_for(are_in_a_team_or_meet).trace());
  // A step in which no team is ahead looks like a meeting.
  EXPECT_GT(teams.report.parts[0].horizon_steps, 10);
  EXPECT_LE(teams.report.parts[0].horizon_steps, 20);
}

TEST(Waits, InTicksASavingIsARangeThatHoldsTheTruth) {
  const auto heavy = [](double ms) {
    return Program(64, 400).add({"solve"}, some({20, 2}, ms, 40)).halo();
  };
  const double truth_ns = heavy(70).wall_ns() - heavy(40).wall_ns();
  const Answer answer(heavy(70).trace_in_ticks(80));
  const Finding& finding = answer.finding();
  EXPECT_LT(finding.lost_ns - finding.less_ns, truth_ns);
  EXPECT_GT(finding.lost_ns + finding.more_ns, truth_ns);
  EXPECT_LT(finding.lost_ns + finding.more_ns, 2 * (finding.lost_ns - finding.less_ns));
  EXPECT_THAT(answer.text(), ::testing::HasSubstr(") to "));
}

TEST(Waits, ASlowTransferThatSetsThePaceLeavesNoPromiseStanding) {
  const auto heavy = [](double ms) {
    const auto link = [](size_t step, uint32_t rank) { return rank == 40 ? 0.5 * step : 0; };
    const Region barrier = {"barrier", RegionKind::kWait};
    return Program(64, 200).add({"solve"}, some({20, 2}, ms, 100)).barrier().add(barrier, link);
  };
  const double truth_ns = heavy(115).wall_ns() - heavy(100).wall_ns();
  const Answer answer(heavy(115).trace());
  const auto found =
      std::ranges::find(answer.report.findings, std::vector{20U, 21U}, &Finding::ranks);
  ASSERT_NE(found, answer.report.findings.end()) << answer.page();
  EXPECT_LT(found->lost_ns - found->less_ns, 1.2 * truth_ns);
  EXPECT_GT(found->lost_ns + found->more_ns, truth_ns);
}

TEST(Waits, TeamsWhoseRanksLieApartAreFound) {
  const auto in_a_column = [](size_t, uint32_t a, uint32_t b) { return a % 8 == b % 8; };
  const Program program = delayed(60).wait_for(in_a_column);
  const Answer answer(program.trace());
  const double truth_ns = program.wall_ns() - delayed(0).wait_for(in_a_column).wall_ns();
  EXPECT_NEAR(answer.finding().saving().least_ns / truth_ns, 1, 0.07);
  EXPECT_NEAR(answer.finding().saving().most_ns / truth_ns, 1, 0.07);
}

TEST(Waits, ALinkThatServesNearlyHalfOfTheRanksIsNamedBesideAnOverload) {
  const auto program = [](double link_ms) {
    return Program(64)
        .add({"solve"}, all(50))
        .halo()
        .add({"halo", RegionKind::kWait}, some({8, 24}, link_ms, 0))
        .add({"mix"}, some({50, 2}, 110, 50))
        .barrier();
  };
  const Answer answer(program(25).trace());
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kOverloaded, Kind::kSlowCommunication))
      << answer.page();
  EXPECT_EQ(answer.finding(1).ranks, query::rank_list(std::vector{RankRange{8, 24}}));
  EXPECT_NEAR(answer.saved_ms_a_step(0), 35, 4);
  EXPECT_NEAR(answer.saved_ms_a_step(1), 25, 3);
}

TEST(Waits, APipelineIsIdleWhileItFillsAndItsFirstStageEndsLast) {
  const Pipeline pipeline = {.stages = 4, .batches = 8};
  std::vector<float> clocks(4);
  pipeline.pass(std::vector<float>(4, 24), clocks);
  EXPECT_THAT(clocks,
              ::testing::Pointwise(::testing::FloatNear(0.01F), {33.0F, 31.0F, 29.0F, 27.0F}));
}

TEST(Waits, ABarrierIsRecognised) {
  EXPECT_EQ(Answer(delayed(60).halo().barrier().trace()).report.parts[0].horizon_steps, 1);
}

TEST(Waits, WithoutAClockMissingWaitsAreSupposed) {
  const Answer answer(Program(8)
                          .add({"solve"}, some({2, 1}, 200, 100))
                          .add({"send", RegionKind::kWait}, all(1))
                          .trace());
  EXPECT_EQ(answer.report.series.source, WallSource::kSupposed);
  EXPECT_NEAR(answer.saved_ms_a_step(), 100, 5);
}

}  // namespace
}  // namespace laggard::analysis
