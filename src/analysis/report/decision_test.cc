// The short report says one thing to do, and leaves out what a reader cannot act on.
#include "analysis/report/decision.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)

std::string flowing(const Document& document) {
  std::string text;
  for (const Section& section : document.sections) {
    for (const std::string& line : section.lines) text += line + " ";
  }
  return text;
}

std::string brief(const Answer& answer) {
  return flowing(to_brief_document(answer.report, "t", "t.lag"));
}
std::string full(const Answer& answer) { return flowing(to_document(answer.report, "t", 9)); }

size_t savings_in(const std::string& text) {
  size_t count = 0;
  for (size_t at = 0; (at = text.find("%)", at)) != std::string::npos; ++at) ++count;
  return count;
}

Program overloaded(double heavy_ms, double light_ms) {
  return Program(16).add({"solve"}, some({4, 4}, heavy_ms, light_ms)).barrier();
}

TEST(Decision, ItLeadsWithTheStepNowAndOnceTheWorkIsDealtOut) {
  const Answer answer(overloaded(200, 100).trace());
  const auto json = to_json(answer.report)["decision"];
  EXPECT_NEAR(json["now_ns"], overloaded(200, 100).wall_ns() / kSteps, 1e6);
  EXPECT_NEAR(json["after_ns"], overloaded(125, 125).wall_ns() / kSteps, 4e6);
  EXPECT_THAT(brief(answer),
              StartsWith("Move work in solve from ranks 4-7 on host0 to other ranks. An average "
                         "step takes 202 ms now, and would then probably take 127 ms."));
  EXPECT_THAT(brief(answer), HasSubstr("Next: laggard export t.lag --out ranks.weights"));
  EXPECT_EQ(savings_in(brief(answer)), 1) << brief(answer);
  EXPECT_THAT(full(answer), HasSubstr("if that work must be dealt out"));
}

TEST(Decision, WorkThatCanVanishIsPricedAsGone) {
  const auto stalls = [](size_t step, uint32_t rank) {
    return rank == 3 && draw(step, 0) < 0.1 ? 400 : 100;
  };
  const Answer answer(Program(4).add({"solve"}, stalls).barrier().trace());
  const Decision decision = decide(answer.report).value();
  EXPECT_EQ(decision.advice, "Find what stalls rank 3 in solve");
  EXPECT_EQ(decision.command, "stragglers");
  EXPECT_EQ(decision.saving.value().ns, answer.finding().lost_ns);
}

TEST(Decision, LoadThatMovesGetsOneRemedyAndNoListsOfRanks) {
  const auto load = [](size_t step, uint32_t rank) {
    return draw(step / 20, rank) < 0.1 ? 200 : 100;
  };
  const Answer answer(Program(256, 300).add({"solve"}, load).barrier().trace());
  EXPECT_THAT(brief(answer), StartsWith("Repartition by measured work every 20 steps. An average"));
  EXPECT_EQ(savings_in(brief(answer)), 0) << brief(answer);
  EXPECT_THAT(brief(answer), Not(HasSubstr("The heavy ranks are")));
  EXPECT_THAT(full(answer), HasSubstr("The heavy ranks are"));
}

TEST(Decision, ALaterFindingThatSavesFarMoreIsTheNews) {
  Answer answer(overloaded(200, 100).trace());
  Finding& small = *answer.report.findings.insert(answer.report.findings.begin(), answer.finding());
  small.kind = Finding::Kind::kCoreTaken;
  small.dealt_out.reset();
  small.set_saving({kSteps * 2e6 + 0.02 * answer.report.series.wall_ns});
  EXPECT_THAT(brief(answer), StartsWith("Move work in solve"));
  EXPECT_THAT(brief(answer),
              ContainsRegex("take 12[0-6] ms[^,]*, once the findings before it are fixed too"));
}

TEST(Decision, TicksGiveTheRunsTimeAndAnEvenRunNoDecision) {
  EXPECT_THAT(brief(Answer(overloaded(200, 100).trace_in_ticks(160))),
              ContainsRegex("^Move work.* The run takes .* s now"));
  const Answer even(overloaded(100, 100).trace());
  EXPECT_TRUE(to_json(even.report)["decision"].is_null());
  EXPECT_THAT(brief(even), StartsWith("The run took"));
}

TEST(Decision, TheWorstRankIsNamedOnlyIfItStandsFarOut) {
  const auto with = [](double worst_ms) {
    const auto load = [=](size_t, uint32_t rank) {
      return rank == 3 ? worst_ms : rank < 16 ? 130 : 100;
    };
    return Answer(Program(64).add({"solve"}, load).barrier().trace());
  };
  EXPECT_FALSE(with(145).finding().worst);
  const Answer answer = with(170);
  EXPECT_THAT(brief(answer), HasSubstr("Rank 3 is among the worst, with 2.3"));
}

TEST(Decision, NoRegionIsNamedForItsSizeAlone) {
  const auto with = [](double first_factor) {
    Program program(64);
    for (const int region : indexes(8)) {
      const double ms = region == 0 ? 30 : 10;
      program.add({fmt::format("part{}", region)},
                  some({8, 8}, (region == 0 ? first_factor : 1.5) * ms, ms));
    }
    return Answer(program.barrier().trace());
  };
  const Answer alike = with(1.5);
  EXPECT_THAT(alike.text(), Not(HasSubstr("part0")));
  EXPECT_THAT(brief(alike), HasSubstr("only the largest"));
  const Answer uneven = with(1.9);
  EXPECT_THAT(uneven.text(), HasSubstr("part0"));
  EXPECT_THAT(brief(uneven), Not(HasSubstr("only the largest")));
}

TEST(Decision, TheErrorOfSamplesIsToldOnlyIfItCouldMoveTheBlame) {
  const auto with = [](int64_t solve_error_ns, int64_t other_error_ns) {
    Region solve = {"solve"}, other = {"other"};
    solve.sampling_error_ns = solve_error_ns;
    other.sampling_error_ns = other_error_ns;
    return Answer(
        Program(16).add(solve, some({4, 4}, 200, 100)).add(other, all(200)).barrier().trace());
  };
  const Answer sure = with(100'000'000, 30'000'000'000);
  EXPECT_THAT(brief(sure), Not(HasSubstr("from samples")));
  EXPECT_THAT(full(sure), HasSubstr("from samples"));
  EXPECT_THAT(brief(with(30'000'000'000, 100'000'000)),
              HasSubstr("30.0 s of a rank's time in solve"));
}

}  // namespace
}  // namespace laggard::analysis
