#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "analysis/report/report.h"
#include "analysis/wording/figures.h"
#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using Kind = Finding::Kind;
using Model = testing::Run;
using testing::slow_down;

constexpr Range<size_t> kAllWork = {0, Model::kWork};
constexpr Model kCalm = {.ranks = 128, .steps = 160, .spread = 0.01};

query::Trace trace_of(const Grid& grid, const query::BlockOptions& options = {},
                      const std::vector<Region>& regions = Model::regions()) {
  return query::TraceBuilder({.ranks = grid.ranks().count, .tile_ranks = 256}, 32,
                             {.has_clock = false})
      .add_steps(regions, grid, options)
      .end()
      .open();
}

struct Case {
  explicit Case(const Grid& grid, const query::BlockOptions& options = {})
      : trace(trace_of(grid, options)), report(trace, query::Selection::all(trace)) {}

  std::vector<Kind> kinds() const {
    std::vector<Kind> kinds;
    kinds.reserve(report.findings.size());
    for (const Finding& finding : report.findings) kinds.push_back(finding.kind);
    return kinds;
  }
  const std::vector<Episode>& episodes() const { return report.stragglers.episodes; }
  std::string text() const { return to_terminal(to_document(report, "t", 3), &report.timeline); }

  query::Trace trace;
  Report report;
};

TEST(Report, SumsImbalanceStepByStep) {
  Grid grid(2, 7, {0, 2});
  grid.line(0, 0)[0] = grid.line(1, 0)[1] = 3'000;  // Equal totals hide it.
  grid.line(0, 0)[1] = grid.line(1, 0)[0] = 1'000;
  grid.line(0, Model::kWait)[1] = 1'000'000;
  const Case run(grid);
  EXPECT_EQ(run.report.series.work.imbalance_ns(), 2'000);
  EXPECT_DOUBLE_EQ(run.report.series.work.balance(), 2 / 3.0);
  EXPECT_THAT(run.report.columns, ElementsAre(0));
}

TEST(Report, BlamesTheSlowRankOfATinyRunAndNotThoseWaiting) {
  Grid grid = Model{.ranks = 4, .steps = 20, .spread = 0}.grid();
  slow_down(grid, {0, 20}, {2, 1}, {1, 1}, 2);
  slow_down(grid, {0, 20}, {0, 2}, {Model::kWait, 1}, 30);
  const Case run(grid);
  ASSERT_THAT(run.kinds(), ElementsAre(Kind::kOverloaded));
  EXPECT_THAT(run.report.findings[0].ranks, ElementsAre(2));
  EXPECT_EQ(run.report.findings[0].column, 1U);
  EXPECT_EQ(run.report.ranks[0].slowest_steps, 20U);
  EXPECT_THAT(run.text(), HasSubstr("than the others in work1 throughout"));
}

TEST(Report, BlamesNobodyInABalancedRun) {
  EXPECT_THAT(Case(kCalm.grid()).kinds(), IsEmpty());
  EXPECT_THAT(Case(Model{.ranks = 1, .steps = 1}.grid()).kinds(), IsEmpty());
  EXPECT_THAT(Case(Grid(3, 7, {0, 5})).text(), HasSubstr("No time was recorded"));
}

TEST(Report, NamesASlowdownThatPassed) {
  for (const StepRange steps : {StepRange{20, 10}, {40, 60}, {10, 110}}) {
    Grid grid = kCalm.grid();
    slow_down(grid, steps, {7, 1}, {0, 1}, 3);
    const Case run(grid);
    EXPECT_THAT(run.text(), HasSubstr("It was worse in " + steps_text(steps)));
  }
  Grid grid = kCalm.grid();
  slow_down(grid, {70, 40}, {7, 1}, kAllWork, 1.2);
  EXPECT_THAT(Case(grid).kinds(), ElementsAre(Kind::kOverloaded));
}

TEST(Report, AHeavyRankInARunOfOneStepAndRegionIsNoStall) {
  Grid grid(1, 1, {0, 8});
  std::ranges::fill(grid.line(0, 0), 1'000'000);
  grid.line(0, 0)[3] = 4'000'000;
  const query::Trace trace = trace_of(grid, {}, {{"outside MPI"}});
  const Report report(trace, query::Selection::all(trace));
  ASSERT_EQ(report.findings.size(), 1U);
  EXPECT_EQ(report.findings[0].kind, Kind::kOverloaded);
}

TEST(Report, SaysHowToGetMoreThanOneStep) {
  EXPECT_THAT(Case(Model{.steps = 1}.grid()).text(), HasSubstr("--mpi-step"));
  EXPECT_THAT(Case(Model{.steps = 2}.grid()).text(), Not(HasSubstr("--mpi-step")));
}

TEST(Report, TellsASlowHostFromHeavyRanks) {
  Grid grid = kCalm.grid();
  slow_down(grid, {40, 120}, {32, 32}, kAllWork, 1.3);
  const Case slow_host(grid);
  ASSERT_THAT(slow_host.kinds(), ElementsAre(Kind::kSlowHost));
  EXPECT_EQ(slow_host.report.findings[0].steps, (StepRange{40, 120}));
  EXPECT_THAT(slow_host.text(), HasSubstr("host1 (ranks 32-63)"));
  EXPECT_THAT(slow_host.text(), HasSubstr("It got worse around step 40"));

  for (const RankRange heavy : {RankRange{36, 8}, {20, 60}}) {
    grid = kCalm.grid();
    slow_down(grid, {0, 160}, heavy, kAllWork, 1.5);
    EXPECT_THAT(Case(grid).kinds(), Not(::testing::Contains(Kind::kSlowHost)));
    const std::vector<uint32_t> blamed = Case(grid).report.findings.at(0).ranks;
    EXPECT_EQ(blamed.size(), heavy.count);
    for (const uint32_t rank : blamed) EXPECT_TRUE(heavy.contains(rank));
  }
}

TEST(Report, DrawsTicksOnAnAxisOfTime) {
  Grid grid = Model{.ranks = 4, .steps = 64}.grid();
  const query::Trace trace = query::TraceBuilder({.ranks = 4})
                                 .add_steps(Model::regions(), grid, {.tick_ns = 250'000'000})
                                 .add_steps(Model::regions(), grid, {.tick_ns = 750'000'000})
                                 .end()
                                 .open();
  const Report report(trace, query::Selection::all(trace));
  const auto later =
      std::ranges::find(report.timeline.bars, 64U, [](const Bar& of) { return of.steps.first; });
  ASSERT_NE(later, report.timeline.bars.end());
  EXPECT_DOUBLE_EQ(later->from, 0.25);
  EXPECT_THAT(to_html(to_document(report, "t", 3), report), HasSubstr(R"(x="240.0")"));
  EXPECT_THAT(to_terminal(to_document(report, "t", 3), &report.timeline),
              HasSubstr(" 1:04.000  ("));
}

TEST(Report, NamesALongSlowdown) {
  Grid grid = Model{.ranks = 128, .steps = 1000}.grid();
  slow_down(grid, {300, 100}, {70, 1}, kAllWork, 3);
  slow_down(grid, {700, 60}, {0, 32}, kAllWork, 3);
  const std::string text = Case(grid).text();
  EXPECT_THAT(text, ::testing::ContainsRegex("rank 70 on host2 took .* in steps[ \n]+300-399"));
  EXPECT_THAT(text, ::testing::ContainsRegex("Slow or overloaded host: host0 .*700-759"));
}

TEST(Report, DatesACauseThatBeginsSoonAfterTheStart) {
  Grid grid = kCalm.grid();
  slow_down(grid, {8, 152}, {32, 32}, kAllWork, 1.4);
  EXPECT_EQ(Case(grid).report.findings.at(0).steps, (StepRange{8, 152}));
}

TEST(Report, ShortensLongNamesInTablesBetweenCharacters) {
  std::string name;
  for (int i = 0; i < 100; ++i) name += "é";
  const std::string text = to_terminal(Table{{"Region", "Time"}, "<>", {{name, "1 s"}}});
  EXPECT_EQ(valid_utf8(text), text);
  EXPECT_THAT(text, HasSubstr("é…é"));
}

// In a window in which ranks finish, the mean of those that run can pass the longest sum.
TEST(Report, DrawsTheLowestBarWhereTheMeanPassesTheSlowest) {
  const auto bar = [](uint64_t step, Load work) {
    return Bar{{step, 1}, step / 2.0, (step + 1) / 2.0, 1, 1, work, 0, {}};
  };
  const Timeline timeline = {{0, 2}, {bar(0, {1, 1000}), bar(1, {11, 10})}, {"0", "1"}};
  EXPECT_THAT(to_terminal(Document{"t", {{.title = "", .timeline = true}}}, &timeline),
              HasSubstr(" 0 ▁█ 1 "));
}

TEST(Report, SeesADrift) {
  Grid grid = kCalm.grid();
  for (size_t step = 0; step < 160; ++step)
    slow_down(grid, {step, 1}, {70, 1}, kAllWork, 1 + step / 300.0);
  EXPECT_THAT(Case(grid).kinds(), ElementsAre(Kind::kDrift));
}

TEST(Report, ShowsGapsAndLeavesThemOut) {
  Grid grid = kCalm.grid();
  slow_down(grid, {75, 1}, {3, 1}, {0, 1}, 3);
  const Case run(grid, {.gaps = {{70, 10}}});
  EXPECT_EQ(run.report.series.saved_steps, 150U);
  EXPECT_THAT(run.episodes(), IsEmpty());
  EXPECT_THAT(run.text(), HasSubstr("Gap of 10 steps (70-79)"));
  EXPECT_THAT(run.text(), HasSubstr("xxx"));
}

TEST(Report, KeepsNamesAsText) {
  Grid grid = kCalm.grid();
  slow_down(grid, {0, 160}, {3, 1}, {0, 1}, 2);
  std::vector<Region> regions = Model::regions();
  regions[0].name = "<b>&\x1b[2J";
  const query::Trace trace = trace_of(grid, {}, regions);
  const Report report(trace, query::Selection::all(trace));
  const Document document = to_document(report, "t", 3);
  EXPECT_THAT(to_terminal(document, &report.timeline), Not(HasSubstr("\x1b")));
  EXPECT_THAT(to_html(document, report), Not(HasSubstr("<b>")));
  EXPECT_THAT(to_html(document, report), HasSubstr("&lt;b&gt;&amp;"));
}

TEST(Figures, AreSpeltToThreeDigits) {
  EXPECT_EQ(duration_text(133.3e6), "133 ms");
  EXPECT_EQ(duration_text(0.9999e9), "1.00 s");
  EXPECT_EQ(duration_text(9e12), "2.50 h");
  EXPECT_EQ(count_text(32768, "process"), "32,768 processes");
  EXPECT_EQ(ranks_text(std::vector<uint32_t>{50, 3, 9, 4, 70}, 2), "3-4, 50 and 2 more");
}

}  // namespace
}  // namespace laggard::analysis
