// The advice to a partitioner, held against the same program with the advice followed.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

// Load gathers on some ranks, others after each rebalance.
Program rebalanced(size_t period, double cost_ms, bool same_ranks = false) {
  const auto hydro = [=](size_t step, uint32_t rank) {
    const double pull =
        std::sin((rank + (same_ranks ? 0 : step / period * 23)) * std::numbers::pi / 16);
    return 100 + 1.0 * (step % period) * pull;
  };
  const auto rebalance = [=](size_t step, uint32_t) { return step % period == 0 ? cost_ms : 0; };
  return Program(64, 480).add({"hydro"}, hydro).add({"rebalance"}, rebalance).barrier();
}

TEST(Remedies, TheAdvisedIntervalIsNearTheBestAndSavesWhatWasPromised) {
  for (const auto& [period, cost_ms] : {std::pair<size_t, double>{12, 500}, {60, 50}}) {
    for (const bool same_ranks : {false, true}) {
      const Answer answer(rebalanced(period, cost_ms, same_ranks).trace());
      const size_t last = answer.report.findings.size() - 1;
      ASSERT_EQ(answer.finding(last).kind, Kind::kGrowsToRegrid) << answer.page();
      EXPECT_EQ(last, cost_ms > 100 ? 1U : 0U) << "A costly rebalance is a finding itself";
      EXPECT_EQ(answer.finding(last).period, period);
      EXPECT_THAT(answer.text(last), HasSubstr("when rebalance runs"));
      const Interval advice = answer.report.remedies.value().advice.value();
      EXPECT_NEAR(advice.steps / std::sqrt(2 * cost_ms), 1, 0.15);
      const double saved_ns =
          answer.report.series.wall_ns - rebalanced(advice.steps, cost_ms).wall_ns();
      EXPECT_NEAR(advice.saved_ns / saved_ns, 1, 0.2);
    }
  }
}

TEST(Remedies, NoOtherIntervalIsAdvisedWhereTheBestIsInUse) {
  const Answer answer(rebalanced(20, 200).trace());
  EXPECT_FALSE(answer.report.remedies.value().advice);
  EXPECT_THAT(remedies_text(answer.report), HasSubstr("no other interval"));
}

TEST(Remedies, NoiseThatLingersALittleEarnsNoRebalancing) {
  const auto solve = [](size_t step, uint32_t rank) {
    return 100 + 30 * draw(step / 12, rank) + 90 * std::pow(draw(step + 1000, rank), 8);
  };
  const Answer answer(Program(64, 400).add({"solve"}, solve).barrier().trace());
  EXPECT_FALSE(answer.report.remedies.value().advice) << answer.page();
}

TEST(Remedies, WeightsGetHoldOfLoadThatComesInEveryOtherStep) {
  const auto solve = [](size_t step, uint32_t rank) {
    return step % 2 == 0 && rank < 8 ? 300 : 100;
  };
  const Remedies remedies =
      Answer(Program(64).add({"solve"}, solve).barrier().trace()).report.remedies.value();
  EXPECT_GT(remedies.weights.ns, 0.4 * remedies.uneven_ns);
}

TEST(Remedies, WeightsArePromisedLittleOfASpotThatMoves) {
  const auto solve = [](size_t step, uint32_t rank) { return rank == step / 200 ? 300 : 30; };
  const Answer answer(Program(8, 400).add({"solve"}, solve).barrier().trace());
  const Remedies remedies = answer.report.remedies.value();
  EXPECT_GT(remedies.weights.ns, 0.5 * remedies.uneven_ns);
  EXPECT_LT(remedies.spot.value().ns, 0.15 * remedies.uneven_ns);
  EXPECT_THAT(remedies_text(answer.report), HasSubstr("too concentrated to split"));
}

TEST(Remedies, EachTimeScaleHasItsOwn) {
  const auto remedies = [](size_t lasts) {
    const auto solve = [=](size_t step, uint32_t rank) {
      return 100 + 120 * draw(step / lasts, rank);
    };
    return Answer(Program(64, 400).add({"solve"}, solve).barrier().trace()).report.remedies.value();
  };
  const Remedies fixed = remedies(400);
  EXPECT_GT(fixed.weights.ns, 0.85 * fixed.uneven_ns);
  EXPECT_FALSE(fixed.advice);
  const Remedies slow = remedies(100);
  EXPECT_LT(slow.weights.ns, 0.3 * slow.uneven_ns);
  EXPECT_GT(slow.advice.value().saved_ns, 0.7 * slow.uneven_ns);
  const Remedies noise = remedies(1);
  EXPECT_GT(noise.unsavable_ns, 0.95 * noise.uneven_ns);
  EXPECT_FALSE(noise.advice);
}

}  // namespace
}  // namespace laggard::analysis
