#include "analysis/campaign/campaign.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/text.h"
#include "query/campaign.h"
#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Model = testing::Run;

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr Model kCalm = {.ranks = 16, .steps = 100, .spread = 0.01};

query::TraceBuilder job(query::RunOptions run, const query::BlockOptions& options = {}) {
  query::TraceBuilder builder({.ranks = 16, .tile_ranks = 16}, 4, run);
  return builder.add_steps(Model::regions(), kCalm.grid(), options);
}

struct Read {
  std::vector<query::Trace> traces;
  std::string steps = {};
  std::vector<query::Subject> jobs = query::select_in_campaign(
      traces, std::vector<std::string>(traces.size(), "t"), {steps, "", {}});
  Campaign campaign{jobs};

  std::string text() const { return to_terminal(to_document(campaign, 3), nullptr); }
};

TEST(Campaign, CountsPausesSetUpsAndRedoneSteps) {
  std::vector wall_ns(100, kSecondNs);
  wall_ns[0] = 31 * kSecondNs;
  const Read read = {
      {job({}).end(format::End::INTERRUPTED).open(),
       job({.later_ms = 160'000, .later_labels = 70}, {.wall_ns = wall_ns}).end().open(),
       job({.later_ms = 300'000, .later_labels = 170}).end().open()}};
  const auto json = to_json(read.campaign);
  EXPECT_EQ(json["pause_ns"], (60 + 10) * kSecondNs);
  EXPECT_EQ(json["set_up_ns"], 30 * kSecondNs);
  EXPECT_EQ(json["redone_steps"], 30);
  EXPECT_EQ(json["redone_ns"], 30 * kSecondNs);
  EXPECT_EQ(json["jobs"][0]["redone_steps"], 30);
  EXPECT_EQ(json["wall_ns"], 330 * kSecondNs);
}

// Each step solves for a second, and the first also reads for ten. Writing takes five after the
// last.
query::Trace restarted(int64_t first_label, size_t steps, bool writes_at_end) {
  Grid grid(steps + (writes_at_end ? 1 : 0), 2, {0, 1});
  std::vector wall_ns(steps, kSecondNs);
  for (size_t step = 0; step < steps; ++step) grid.line(step, 0)[0] = kSecondNs;
  wall_ns[0] += grid.line(0, 1)[0] = 10 * kSecondNs;
  if (writes_at_end) wall_ns.push_back(grid.line(steps, 1)[0] = 5 * kSecondNs);
  return query::TraceBuilder({.ranks = 1}, 1, {.later_labels = first_label})
      .add_steps({{"solve"}, {"files"}}, grid, {.wall_ns = wall_ns})
      .end()
      .open();
}

TEST(Campaign, NeitherSetUpsNorLastCheckpointsAreRedoneSteps) {
  const Read read = {{restarted(0, 30, true), restarted(20, 30, false), restarted(20, 25, true)}};
  EXPECT_THAT(mapped(read.campaign.jobs, &Job::redone_steps), ElementsAre(10, 25, 0));
  const auto json = to_json(read.campaign);
  EXPECT_EQ(json["redone_ns"], 35 * kSecondNs);
  EXPECT_EQ(json["set_up_ns"], 20 * kSecondNs);
}

TEST(Campaign, StepsThatAnExcerptLacksAreCountedAsRedoneToo) {
  constexpr size_t kLong = 6400;
  const Read read = {{restarted(0, kLong, false), restarted(3000, kLong, false)}};
  const Campaign campaign(read.jobs, [](const query::Trace&) {
    return Effort{.lists_read_whole = 1, .steps_of_excerpt = kLong / 10};
  });
  const auto json = to_json(campaign);
  ASSERT_GT(json["jobs"][0]["report"]["unread_steps"], kLong / 2);
  EXPECT_EQ(json["redone_steps"], kLong - 3000);
  EXPECT_EQ(json["redone_ns"], (kLong - 3000) * kSecondNs);
  EXPECT_EQ(json["set_up_ns"], 10 * kSecondNs);
}

TEST(Campaign, ALastStepAloneCanBeRedone) {
  const Read read = {{restarted(0, 30, false), restarted(29, 30, false)}};
  EXPECT_EQ(to_json(read.campaign)["redone_steps"], 1);
}

TEST(Campaign, AGapAtAJobsEndIsNoPause) {
  const Read read = {{job({}).exhaust(500).end().open(), job({.later_ms = 620'000}).end().open()}};
  EXPECT_NEAR(read.campaign.pause_ns().value_or(0), 20 * kSecondNs, kSecondNs);
}

// The first job hangs after its last step until it is killed, and the queue takes 20 s.
Read hung_for(uint32_t seconds, int64_t step_ns) {
  format::Alert alert;
  alert.set_kind(format::Alert::HANG);
  alert.set_count(1);
  alert.set_step(100);
  for (const uint32_t number : {3, 1}) alert.add_ranks(number);  // Rank 3 alone.
  const int64_t ms = seconds * int64_t{1000};
  Whereabouts all = {.ranks = {{0, 16}}, .count = 16, .region = "solve"};
  all.shortest_ms = all.longest_ms = ms;
  return {{query::TraceBuilder({.ranks = 16, .tile_ranks = 16})
               .add_alert(alert)
               .add_steps(Model::regions(), kCalm.grid(), {.wall_ns = std::vector(100, step_ns)})
               .end(format::End::INTERRUPTED, {all})
               .open(),
           job({.later_ms = step_ns / 10'000 + ms + 20'000}).end().open()}};
}

TEST(Campaign, AHangComesFirstAndIsNoPause) {
  for (const auto& [seconds, step_ns] : {std::pair(600, kSecondNs), {15, 10 * kSecondNs}}) {
    const Read read = hung_for(seconds, step_ns);
    EXPECT_NEAR(read.campaign.pause_ns().value_or(0), 20 * kSecondNs, kSecondNs);
    EXPECT_THAT(to_document(read.campaign, 3).sections[0].lines[0],
                ::testing::StartsWith("Job 1 ended while it hung."));
  }
}

TEST(Campaign, JobsInTheWrongOrderHaveNoPause) {
  const Read read = {{job({.later_ms = 200'000}).end().open(), job({}).end().open()}};
  EXPECT_FALSE(read.campaign.pause_ns());
  EXPECT_THAT(read.text(), HasSubstr("No pause is counted before job 2"));
}

TEST(Campaign, AJobThatIsNamedOutOfOrderIsNoPauseBetweenOthers) {
  const Read read = {{job({.later_ms = 110'000}).end().open(), job({}).end().open(),
                      job({.later_ms = 230'000}).end().open()}};
  EXPECT_EQ(to_json(read.campaign)["pause_ns"], 20 * kSecondNs);
}

TEST(Campaign, TicksDoNotTellWhichStepsWereRedone) {
  const query::Trace ticks = job({}, {.tick_ns = kSecondNs}).end().open();
  const Read read = {{ticks, ticks}};
  EXPECT_TRUE(to_json(read.campaign)["redone_steps"].is_null());
  EXPECT_THAT(read.text(), HasSubstr("did steps again is unknown"));
}

TEST(Campaign, AJobThatSavedNothingIsListed) {
  const query::Trace empty = query::TraceBuilder({.ranks = 16, .tile_ranks = 16}).end().open();
  const Read read = {{empty, job({}).end().open(), empty}};
  EXPECT_EQ(to_json(read.campaign)["steps"], 100);
  EXPECT_THAT(read.text(), HasSubstr("In jobs 1, 3: No step has been saved"));
  const Read none = {{empty, empty}};
  EXPECT_THAT(to_html(to_document(none.campaign, 3), none.campaign),
              HasSubstr("nothing to report"));
}

TEST(Campaign, StepsTimesAndLabelsAreSelectedAcrossJobs) {
  const std::vector traces = {job({}).end().open(), job({.later_labels = 70}).end().open()};
  const auto selected = [&](const std::string& text) {
    const Read read = {traces, text};
    return mapped(read.campaign.jobs, [](const Job& of) { return to_text(of.steps); });
  };
  EXPECT_THAT(selected("90-109"), ElementsAre("90-99", "100-109"));
  EXPECT_THAT(selected("2min-130s"), ElementsAre("120-129"));
  EXPECT_THAT(selected("last:2min"), ElementsAre("80-99", "100-199"));
  EXPECT_THAT(selected("label:1150-"), ElementsAre("180-199"));
  EXPECT_THROW(selected("200-"), Error);
}

}  // namespace
}  // namespace laggard::analysis
