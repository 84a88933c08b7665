// What the report says of a run of which it reads only an excerpt, against all of that run.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "analysis/stalls/stretches.h"
#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

constexpr size_t kLong = 12'800;
constexpr Effort kExcerpt = {.lists_read_whole = 1, .steps_of_excerpt = kLong / 5};

query::Trace trace_of(const Program::Times& ms) {
  const Program program = Program(16, kLong).add({"solve"}, ms).barrier();
  return program.trace(program.builder({}));
}

// Checks what must be the same as if all were read.
void expect_as_whole(const Answer& answer) {
  EXPECT_GT(answer.report.series.unread_steps, kLong / 2);
  const Answer whole(answer.trace);
  const nlohmann::ordered_json own = to_json(answer.report), all = to_json(whole.report);
  for (const char* key : {"saved_steps", "gap_steps", "max_ns", "mean_ns", "regions", "tree",
                          "change", "processes", "processes_exact", "process_count"})
    EXPECT_EQ(own[key], all[key]) << key;
  const double wall_ns = whole.report.series.wall_ns;
  EXPECT_NEAR(answer.report.series.wall_ns, wall_ns, 1e-9 * wall_ns);
  EXPECT_NEAR(answer.report.account.work_ns, whole.report.account.work_ns, 1e-9 * wall_ns);
  EXPECT_NEAR(answer.report.account.imbalance_ns, whole.report.account.imbalance_ns,
              0.01 * wall_ns);
  ASSERT_THAT(answer.kinds(), ::testing::UnorderedElementsAreArray(whole.kinds())) << answer.page();
  for (const Finding& finding : answer.report.findings) {
    const Finding& same = *std::ranges::find(whole.report.findings, finding.kind, &Finding::kind);
    EXPECT_EQ(finding.ranks, same.ranks);
    EXPECT_NEAR(finding.lost_ns / same.lost_ns, 1, 0.1) << answer.page();
  }
}

TEST(Excerpt, ALastingCauseIsPricedForTheWholeRun) {
  const Answer answer(trace_of(some({4, 2}, 150, 100)), {}, kExcerpt);
  expect_as_whole(answer);
  EXPECT_THAT(answer.text(), HasSubstr("50% longer than the others in solve throughout. That was "
                                       "measured in"));
}

TEST(Excerpt, ACauseThatBeginsLateIsDatedExactly) {
  const auto ms = [](size_t step, uint32_t rank) { return step >= 7777 && rank == 3 ? 115 : 100; };
  const Answer answer(trace_of(ms), {}, kExcerpt);
  expect_as_whole(answer);
  EXPECT_EQ(answer.finding().steps, (StepRange{7777, kLong - 7777}));
}

TEST(Excerpt, RareLongStepsAreAllReadAndCountOnce) {
  const auto ms = [](size_t step, uint32_t rank) {
    return step % 3000 == 1111 && rank == 0 ? 40'000 : rank == 9 ? 120 : 100;
  };
  const Answer answer(trace_of(ms), {}, kExcerpt);
  expect_as_whole(answer);
  EXPECT_EQ(answer.report.findings.size(), 2U);
}

TEST(Excerpt, AFrequentPeriodKeepsItsLength) {
  const auto ms = [](size_t step, uint32_t rank) { return step % 40 < 3 && rank == 5 ? 300 : 100; };
  const Answer answer(trace_of(ms), {}, kExcerpt);
  expect_as_whole(answer);
  EXPECT_THAT(answer.text(), HasSubstr("for 3 steps in every 40 steps"));
}

TEST(Excerpt, ARunThatItWouldMisstateIsReadWhole) {
  // All of its odd blocks are slow from end to end, so they do not show what is usual.
  const auto ms = [](size_t step, uint32_t) { return step >= 5120 && step < 5760 ? 300 : 100; };
  const Answer answer(trace_of(ms), {}, kExcerpt);
  EXPECT_EQ(answer.report.series.unread_steps, 0U);
  EXPECT_EQ(answer.finding().steps, (StepRange{5120, 640}));
}

TEST(Facts, RareStallsAreNotLostAmongTheBlocksThatAreMeasured) {
  const auto ms = [](size_t step, uint32_t rank) {
    return step % 2500 == 1111 && rank == step / 2500 ? 20'000 : 100;
  };
  const Answer answer(trace_of(ms), {}, {.measured_values = 1});
  EXPECT_THAT(answer.kinds(), ElementsAre(Kind::kStalls)) << answer.page();
}

TEST(Stretches, ListEachStallOnceAndKnowOutputThatIsRarerThanAStretch) {
  const auto ms = [](size_t step, uint32_t rank) {
    const bool stalls = step % 640 >= 638 || step % 640 < 1;  // Across the stretches' edges.
    return (rank == 0 && step % 1500 == 700) || (stalls && step > 9 && rank == 1 + step / 1000)
               ? 500
               : 100;
  };
  const query::Trace trace = trace_of(ms);
  const query::Selection all = query::Selection::all(trace);
  const auto places = [](const std::vector<Episode>& episodes) {
    return mapped(episodes, [](const Episode& of) { return std::pair(of.steps.first, of.rank); });
  };
  const Stragglers whole = find_stragglers(trace, all);
  const Stragglers cut = search_stretches(trace, all, {.lists = 640 * 22});
  EXPECT_EQ(whole.periodic.size(), 9U);
  EXPECT_THAT(places(cut.episodes), ::testing::UnorderedElementsAreArray(places(whole.episodes)));
  EXPECT_THAT(places(cut.periodic), ::testing::UnorderedElementsAreArray(places(whole.periodic)));
  EXPECT_EQ(cut.spells.size(), whole.spells.size());

  const Stragglers few = search_stretches(trace, all, {.most_kept = 3, .lists = 640 * 22});
  EXPECT_EQ(places(few.episodes), places({cut.episodes.begin(), cut.episodes.begin() + 3}));
  EXPECT_EQ(few.episode_count(), cut.episodes.size());
}

}  // namespace
}  // namespace laggard::analysis
