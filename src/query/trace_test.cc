#include "query/trace.h"

#include <gmock/gmock.h>

#include "model/error.h"
#include "model/text.h"
#include "query/describe.h"
#include "query/lists.h"
#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using ::testing::ElementsAre;
using testing::uneven_grid;
using testing::work_regions;

std::vector<std::string> outline(std::span<const Window> windows) {
  std::vector<std::string> lines;
  for (const Window& window : windows) {
    lines.push_back(to_text(window.steps));
    if (!window.saved()) lines.back() += " " + std::string(window.gap->reason());
  }
  return lines;
}

TEST(Trace, WindowsAndGapsCoverEveryStepOnce) {
  TraceBuilder builder({.ranks = 5});
  builder.add_steps(work_regions({"a"}), uneven_grid(12, 1, 5),
                    {.window_steps = 4, .gaps = {{5, 2}}});
  const Trace trace = builder.add_gap(1'000'000).exhaust(7).end().open();
  EXPECT_THAT(outline(trace.windows()),
              ElementsAre("0-3", "4", "5-6 missing", "7-10", "11", "12-1000011 ring_full",
                          "1000012-1000018 budget"));
  EXPECT_THAT(outline(trace.windows({3, 3})), ElementsAre("0-3", "4", "5-6 missing"));
  EXPECT_EQ(trace.blocks({5, 2}).count, 0);
  EXPECT_EQ(trace.blocks({5, 3}), (Range<size_t>{0, 1}));
  EXPECT_EQ(trace.times(trace.windows()[3])[1].label, TraceBuilder::kFirstLabel + 8);
  EXPECT_EQ(trace.stored_bytes(), builder.bytes().size());
  EXPECT_EQ(count_steps(trace).widened, 8);
  EXPECT_EQ(trace.state(), "finished");
}

TEST(Trace, NoSamplingErrorPassesTheRun) {
  std::vector<Region> regions = work_regions({"a", "b"});
  regions[0].sampling_error_ns = 4'500'000'000;
  regions[1].sampling_error_ns = 1'000'000;
  TraceBuilder builder({.ranks = 2});
  builder.add_steps(regions, uneven_grid(1, 2, 2), {.wall_ns = {1'770'000'000}});
  const Trace trace = builder.open();
  EXPECT_EQ(trace.regions()[0].sampling_error_ns, trace.elapsed_ns());
  EXPECT_EQ(trace.regions()[1].sampling_error_ns, 1'000'000);
  builder.add_steps(regions, uneven_grid(1, 2, 2), {.wall_ns = {5'000'000'000}});
  EXPECT_EQ(builder.open().regions()[0].sampling_error_ns, 4'500'000'000);
}

TEST(Trace, AdjacentGapsMergeOnlyWithOneCause) {
  TraceBuilder builder({.ranks = 50});
  builder.add_gap(2, format::Gap::MISSING, {10, 5}).add_gap(3, format::Gap::MISSING, {4, 6});
  const Trace trace = builder.add_gap(1, format::Gap::PROCESS_DIED).end().open();
  EXPECT_THAT(outline(trace.windows()), ElementsAre("0-4 missing", "5 process_died"));
  EXPECT_THAT(trace.windows()[0].gap->missing, ElementsAre(RankRange{4, 11}));
}

TEST(Trace, RefreshingACopyLeavesTheOriginal) {
  TraceBuilder builder({.ranks = 70});
  const Trace early = builder.add_gap(2).open();
  Trace late = early;
  EXPECT_FALSE(late.refresh());
  builder.add_gap(1).add_steps(work_regions({"a"}), uneven_grid(1, 1, 70));
  EXPECT_TRUE(late.refresh());
  EXPECT_THAT(outline(early.windows()), ElementsAre("0-1 ring_full"));
  EXPECT_THAT(outline(late.windows()), ElementsAre("0-2 ring_full", "3"));
  EXPECT_EQ(early.hosts().name_of(69), "");
  EXPECT_EQ(late.hosts().name_of(69), "host2");
  EXPECT_EQ(late.state(), "unfinished");
}

TEST(Trace, ARegionThatABlockLacksHasTheListsOfZeros) {
  TraceBuilder builder({.ranks = 3});
  builder.add_steps(work_regions({"b"}), uneven_grid(1, 1, 3));
  const Trace trace = builder.add_steps(work_regions({"a", "b"}), uneven_grid(1, 2, 3)).open();
  EXPECT_EQ(trace.regions(), work_regions({"b", "a"}));
  const BlockReader reader(trace, 0);
  EXPECT_THAT(reader.tally(reader.summary().windows, 0, 1).slowest(),
              ElementsAre(RankValue{0, 0}, RankValue{1, 0}, RankValue{2, 0}));
}

TEST(Lists, AWidenedWindowAlsoListsItsSelectedSteps) {
  const Grid grid = uneven_grid(5, 1, 1);
  const Trace trace = TraceBuilder({.ranks = 1})
                          .add_steps(work_regions({"a"}), grid, {.window_steps = 4, .gaps = {}})
                          .open();
  const Selection selection = select(trace, {"2-", "", {}});
  const BlockLists lists(trace, 0, selection);
  std::vector<std::string> listed;
  for (const Window& window : trace.windows(selection.steps)) {
    lists.for_each(window, ListKind::kRegions, [&](const List& list) {
      listed.push_back(to_text(list.steps));
      int64_t sum = 0;
      for (auto step = list.steps.first; step < list.steps.end(); ++step)
        sum += grid.line(step, 0)[0];
      EXPECT_EQ(list.tally.max_ns(), sum);
    });
  }
  EXPECT_THAT(listed, ElementsAre("0-3", "2", "3", "4"));
}

TEST(Selection, ReadsWhatUsersType) {
  TraceBuilder builder({.ranks = 100, .tile_ranks = 10});
  builder.add_steps(work_regions({"a", "b,c", "0", "d"}), uneven_grid(8, 4, 100));
  const Trace trace = builder.end().open();
  const Selection selection = select(trace, {"2-4", "95-,3,0-3,4,09", {"d,0", "b,c", "a,d,1"}});
  EXPECT_EQ(selection.steps, (StepRange{2, 3}));
  EXPECT_THAT(selection.ranks, ElementsAre(RankRange{0, 5}, RankRange{9, 1}, RankRange{95, 5}));
  EXPECT_THAT(selection.columns, ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(selection.tiles(trace.tiling()), ElementsAre(0, 9));
  EXPECT_TRUE(selection.has_rank(4) && !selection.has_rank(5));

  for (const char* steps : {"-1", "4-2", "x", "1,2", "8", "99999999999999999999"}) {
    EXPECT_THROW(select(trace, {steps, "", {}}), Error) << steps;
  }
  for (const char* ranks : {"100", "0-100", "1,,2", "4294967296"}) {
    EXPECT_THROW(select(trace, {"", ranks, {}}), Error) << ranks;
  }
  EXPECT_THROW(select(trace, {"", "", {"e"}}), Error);
}

TEST(TraceTimes, AdjacentGapsShareTheTimeBetweenSavedSteps) {
  constexpr int64_t kSecond = 1'000'000'000;
  const Grid step = testing::uneven_grid(1, 1, 4);
  TraceBuilder builder({.ranks = 4});
  builder.add_gap(2).add_steps({{"a"}}, step).add_gap(3).add_gap(5, format::Gap::MISSING);
  const Trace trace = builder.add_steps({{"a"}}, step).add_gap(4).open();
  for (const Window& window : trace.windows({0, 12})) {
    EXPECT_EQ(trace.when(window.steps),
              (Range<int64_t>{static_cast<int64_t>(window.steps.first) * kSecond,
                              static_cast<int64_t>(window.steps.count) * kSecond}));
  }
  EXPECT_EQ(trace.when({12, 4}), std::nullopt);
}

}  // namespace
}  // namespace laggard::query
