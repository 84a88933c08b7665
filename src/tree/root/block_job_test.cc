#include "tree/root/block_job.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "format/manifest.h"
#include "format/process_facts.h"
#include "query/block_reader.h"
#include "query/endings.h"
#include "support/rows_to_trace.h"

namespace laggard::tree {
namespace {

using ::testing::ElementsAre;
using testing::FakeProcess;
using testing::RowsToTrace;

constexpr int64_t kMs = 1'000'000;

// Each region takes that many milliseconds in every step.
FakeProcess steady(const std::vector<std::pair<Region, int64_t>>& regions) {
  FakeProcess process;
  for (const auto& [region, ms] : regions) process.regions.push_back(region);
  process.ns = [regions](uint64_t, size_t place) { return regions[place].second * kMs; };
  return process;
}

std::vector<FakeProcess> ranks_of(size_t count, const FakeProcess& process) {
  return {count, process};
}

std::vector<Group> groups_of(std::vector<FakeProcess> processes, uint64_t tick_us = 0) {
  RowsToTrace run(std::move(processes));
  run.add_block(8, {.steps = {}, .tick_us = tick_us});
  return run.open().groups();
}

TEST(BlockJob, GroupsRanksByGivenNameThenExecutableThenWork) {
  auto ranks = ranks_of(10, steady({{{"atm"}, 50}, {{"pack"}, 10}}));
  for (const int rank : {1, 5, 9}) ranks[rank] = steady({{{"pack"}, 10}, {{"ocn"}, 30}});
  const std::vector<RankRange> odd = {{1, 1}, {5, 1}, {9, 1}};
  EXPECT_THAT(groups_of(ranks),
              ElementsAre(Group{"atm", {{0, 1}, {2, 3}, {6, 3}}}, Group{"ocn", odd}));

  for (FakeProcess& rank : ranks) rank.observation.set_executable("/bin/model");
  for (const int rank : {1, 5, 9}) ranks[rank].observation.set_executable("/opt/nemo");
  EXPECT_THAT(groups_of(ranks),
              ElementsAre(Group{"model", {{0, 1}, {2, 3}, {6, 3}}}, Group{"nemo", odd}));

  for (int rank = 0; rank < 10; ++rank) ranks[rank].observation.set_group(rank < 7 ? "a" : "b");
  EXPECT_THAT(groups_of(ranks), ElementsAre(Group{"a", {{0, 7}}}, Group{"b", {{7, 3}}}));
}

TEST(BlockJob, KeepsAnOrdinaryRunInOneGroup) {
  auto ranks = ranks_of(10, steady({{{"a"}, 20}, {{"b"}, 1}}));
  ranks[0] = steady({{{"a"}, 20}, {{"b"}, 1}, {{"output"}, 9000}});
  for (int rank = 5; rank < 9; ++rank) ranks[rank] = steady({{{"a"}, 1}, {{"b"}, 20}});
  ranks[9] = steady({{{"wait", RegionKind::kWait}, 20}});
  EXPECT_THAT(groups_of(ranks), ElementsAre(Group{"all", {{0, 10}}}));
}

TEST(BlockJob, KeepsRanksThatWereDealtNextToNothingWithThoseTheyWaitFor) {
  const Region reduce{"reduce", RegionKind::kWait};
  auto ranks = ranks_of(2, steady({{{"forces"}, 800}, {reduce, 8}}));
  ranks.resize(6, steady({{{"check"}, 8}, {reduce, 800}}));
  EXPECT_THAT(groups_of(ranks), ElementsAre(Group{"all", {{0, 6}}}));

  // A light component has a wait of its own, or more to do.
  ranks.resize(2);
  ranks.push_back(steady({{{"write"}, 8}, {{"serve", RegionKind::kWait}, 800}}));
  ranks.push_back(steady({{{"rivers"}, 200}, {reduce, 608}}));
  EXPECT_EQ(groups_of(ranks).size(), 3);
}

TEST(BlockJob, KeepsARankThatHangsInItsWorkWithThoseThatWaitForIt) {
  const Region reduce{"reduce", RegionKind::kWait};
  auto ranks = ranks_of(4, steady({{{"main"}, 1}, {reduce, 800}}));
  ranks[3] = steady({{{"relax"}, 801}, {reduce, 0}});
  EXPECT_THAT(groups_of(ranks), ElementsAre(Group{"all", {{0, 4}}}));
}

TEST(BlockJob, KeepsTheCoresOfRanksThatHaveTooFew) {
  RowsToTrace run(ranks_of(6, steady({{{"a"}, 5}})));
  for (FakeProcess& rank : run.processes) rank.observation.set_threads(4);
  run.processes[4].observation.set_cores(1);
  run.add_block(8);
  const query::Trace trace = run.open();
  EXPECT_EQ(trace.groups().size(), 1);
  for (uint32_t rank = 0; rank < 6; ++rank) EXPECT_EQ(trace.cores_of(rank), rank == 4 ? 1 : 0);
}

TEST(BlockJob, SetsAFewRanksThatMarkNoStepsApart) {
  auto ranks = ranks_of(5, steady({{{"main"}, 20}}));
  ranks[4].marks_steps = false;
  EXPECT_THAT(groups_of(ranks, 1000),
              ElementsAre(Group{"main", {{0, 4}}}, Group{"servers", {{4, 1}}}));
  for (int rank = 1; rank < 5; ++rank) ranks[rank].marks_steps = false;
  EXPECT_EQ(groups_of(ranks, 1000).size(), 1);
}

TEST(BlockJob, TheGroupsAreThoseThatHeldTheLongestAndOutliveRanksThatFinish) {
  RowsToTrace run(ranks_of(6, steady({{{"setup"}, 20}})));
  run.add_block(8);
  for (int rank = 0; rank < 6; ++rank)
    run.processes[rank] = steady({{{rank < 4 ? "atm" : "ocn"}, 9}});
  run.add_block(4);
  EXPECT_EQ(run.open().groups().size(), 1);
  run.processes[4].finishes_after = run.processes[5].finishes_after = 14;
  run.add_block(8);
  run.add_block(64);
  const query::Trace trace = run.open();
  EXPECT_THAT(trace.groups(), ElementsAre(Group{"atm", {{0, 4}}}, Group{"ocn", {{4, 2}}}));
  EXPECT_THAT(trace.departures(), ElementsAre(Departure{{{4, 2}}, 14}));
}

TEST(BlockJob, SavesALateFinishInARecordWithoutStepsAndListsItOnce) {
  RowsToTrace run(ranks_of(6, steady({{{"a"}, 20}})));
  run.add_block(8);
  EXPECT_TRUE(std::holds_alternative<BlockJob::Failure>(run.add_block(0)));
  run.processes[5].finishes_after = 8;
  EXPECT_EQ(std::get<BlockJob::Record>(run.add_block(0)).manifest.block().departures_size(), 1);
  run.add_block(8);
  EXPECT_EQ(run.open().windows().size(), 16);
  EXPECT_THAT(run.open().departures(), ElementsAre(Departure{{{5, 1}}, 8}));
}

TEST(BlockJob, CopiesThePlacementOnlyWhenItKnowsEveryHost) {
  auto ranks = ranks_of(6, steady({{{"a"}, 20}}));
  for (FakeProcess& rank : ranks) rank.host = "n0";
  RowsToTrace run(ranks);
  const auto hosts_of_next_block = [&] {
    const std::string packed =
        std::get<BlockJob::Record>(run.add_block(8)).manifest.block().placement();
    if (packed.empty()) return std::vector<std::string>();
    const format::Placement placement = format::decompress_placement(packed, 6);
    return std::vector(placement.names().begin(), placement.names().end());
  };
  run.processes[5].host = "n1";
  EXPECT_THAT(hosts_of_next_block(), ElementsAre("n0", "n1"));
  run.processes[5].host = "";  // As for a fresh leaf, if that rank's agent has gone.
  EXPECT_THAT(hosts_of_next_block(), ElementsAre());
  run.processes[5].host = "n1";
  EXPECT_THAT(hosts_of_next_block(), ElementsAre("n0", "n1"));
  run.add_block(8);  // It has a copy of the header.
  EXPECT_THAT(hosts_of_next_block(), ElementsAre());
}

TEST(BlockJob, ListsEachOfScatteredRanksOnceInASmallBudget) {
  RowsToTrace run(ranks_of(64, steady({{{"a"}, 20}})), 20'000);
  const auto listed_in_next_block = [&] {
    const auto record = std::get<BlockJob::Record>(run.add_block(8));
    EXPECT_LE(record.manifest.ledger().roll().ByteSizeLong(), 64 / 8 + 4);
    uint32_t listed = 0;
    for (const format::Departure& some : record.manifest.block().departures())
      listed += count_of(format::from_runs(some.ranks(), 64));
    return listed;
  };
  for (int rank = 0; rank < 60; rank += 2) run.processes[rank].finishes_after = 4;
  EXPECT_EQ(listed_in_next_block(), 30);
  for (int rank = 1; rank < 12; rank += 2) run.processes[rank].finishes_after = 12;
  EXPECT_EQ(listed_in_next_block(), 6);
  run.processes[63].finishes_after = 14;  // Unheard, as in a gap.
  EXPECT_EQ(listed_in_next_block(), 1);
  EXPECT_EQ(run.open().departures().back(), (Departure{{{63, 1}}, 14}));
}

TEST(BlockJob, GroupsGoOnChangingAfterAFinishAndTheRankKeepsItsOwn) {
  auto ranks = ranks_of(8, steady({{{"setup"}, 20}}));
  ranks.resize(11, steady({{{"serve"}, 20}}));
  ranks[8].finishes_after = 12;
  RowsToTrace run(ranks);
  run.add_block(8);
  run.add_block(8);
  for (int rank = 0; rank < 8; ++rank)
    run.processes[rank] = steady({{{rank < 4 ? "atm" : "ocn"}, 9}});
  run.add_block(64);
  EXPECT_THAT(run.open().groups(), ElementsAre(Group{"atm", {{0, 4}}}, Group{"ocn", {{4, 4}}},
                                               Group{"serve", {{8, 3}}}));
}

TEST(BlockJob, SavesTheTimeAfterTheLastStepsWithTheEnds) {
  auto ranks = ranks_of(12, steady({{{"a"}, 20}, {{"halo", RegionKind::kWait}, 1}}));
  for (int64_t rank = 0; rank < 12; ++rank) {
    ranks[rank].finishes_after = rank < 6 ? 3 : 12;
    ranks[rank].end.tail_ns = {rank + 1, rank == 7 ? 500 : 0};
  }
  RowsToTrace run(ranks);
  run.add_block(8);
  run.add_block(4);
  const query::Trace trace = run.open();
  ASSERT_EQ(trace.endings().tails.size(), 2);
  EXPECT_EQ(trace.endings().tails[0], (Tail{"halo", true, 500, {{7, 500}}}));
  const Tail& work = trace.endings().tails[1];
  EXPECT_EQ(work.sum_ns, 12 * 13 / 2);
  ASSERT_EQ(work.longest.size(), kSlowest);
  EXPECT_EQ(work.longest.front(), (Tail::Part{11, 12}));
  EXPECT_EQ(trace.steps(), 12);
  EXPECT_THAT(trace.departures(), ElementsAre(Departure{{{0, 6}}, 3}));
}

// Ranks 4-5 die in `a` at 10 s, and the others in `halo` so much later.
std::string deaths_after(int64_t later_ns, std::optional<int64_t> doubt_ns) {
  auto ranks = ranks_of(12, steady({{{"a"}, 20}, {{"halo", RegionKind::kWait}, 1}}));
  for (int64_t rank = 0; rank < 12; ++rank) {
    const bool is_first = rank == 4 || rank == 5;
    ranks[rank].finishes_after = 3;
    ranks[rank].dies_in = is_first ? 0 : 1;
    ranks[rank].end = {.lived_ns = 10'000 * kMs + rank * 1000 + (is_first ? 0 : later_ns),
                       .doubt_ns = doubt_ns};
  }
  RowsToTrace run(ranks);
  run.add_block(4);
  return query::deaths_text(run.open());
}

TEST(BlockJob, SaysWhoDiedFirstOnlyIfTheTimesProveIt) {
  EXPECT_EQ(deaths_after(2000 * kMs, 0),
            "ranks 4-5 died first, in a, at 0:10.000; ranks 0-3,6-11 died later, in halo, at "
            "0:12.000");
  EXPECT_EQ(
      deaths_after(5 * kMs, 0),
      "ranks 0-11 died in several regions, at 0:10.000 (ranks 4-5 in a, ranks 0-3,6-11 in halo)");
  EXPECT_EQ(deaths_after(2000 * kMs, std::nullopt),
            "ranks 0-11 died in several regions, after 0:10.000 (ranks 4-5 in a, ranks 0-3,6-11 in "
            "halo)");
}

TEST(BlockJob, NamesTheRankThatBeganACrashAfterManyEarlierDeaths) {
  auto ranks = ranks_of(12, steady({{{"a"}, 20}}));
  for (int64_t rank = 0; rank < 12; ++rank) {
    ranks[rank].finishes_after = 3;
    ranks[rank].dies_in = 0;
    ranks[rank].end = {.lived_ns = std::min<int64_t>(rank + 1, 9) * 1000 * kMs};
  }
  RowsToTrace run(ranks);
  run.add_block(4);
  EXPECT_THAT(
      query::deaths_text(run.open()),
      ::testing::EndsWith(
          "rank 7 died later, in a, at 0:08.000; ranks 8-11 died later, in a, at 0:09.000"));
}

// Returns the trace of a run whose pace allows only wide windows, with 976 steps unsaved at a
// crash.
query::Trace crash_in_wide_windows(uint64_t budget_bytes) {
  constexpr uint64_t kWide = 976;
  FakeProcess process = steady({{{"a"}, 0}, {{"b"}, 0}, {{"c"}, 0}});
  process.ns = [](uint64_t step, size_t place) { return kMs + (step * 7919 + place) % 100'003; };
  RowsToTrace run(ranks_of(8, process), budget_bytes, 2 * budget_bytes);
  run.add_block(kWide);
  for (uint64_t left = kWide; left > 0; left = 2 * kWide - run.open().steps())
    run.add_block(
        left, {.steps = {}, .is_last = true, .last_moments_end = 2 * kWide, .has_crashed = true});
  return run.open();
}

TEST(BlockJob, SavesTheStepsBeforeACrashSinglyFromTheReserve) {
  const query::Trace trace = crash_in_wide_windows(1'000'000);
  EXPECT_EQ(trace.windows().front().steps.count, 976);
  EXPECT_EQ(trace.windows().size(), 1 + 976);
  EXPECT_TRUE(std::ranges::all_of(trace.windows(), &query::Window::saved));
}

TEST(BlockJob, GivesASmallReserveToTheVeryLastStepsAndMakesNoGap) {
  for (uint64_t budget = 2000; budget < 100'000; budget += budget / 4) {
    const query::Trace trace = crash_in_wide_windows(budget);
    EXPECT_TRUE(std::ranges::all_of(trace.windows(), &query::Window::saved)) << budget;
    EXPECT_LE(trace.stored_bytes() + format::kReservedBytes, budget);
    EXPECT_TRUE(budget < 15'000 || trace.windows().back().steps.count == 1) << budget;
  }
}

std::vector<FakeProcess> noisy_ranks() {
  std::vector<FakeProcess> ranks =
      ranks_of(24, steady({{{"a"}, 0}, {{"b", RegionKind::kWait}, 0}}));
  for (uint64_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[rank].ns = [rank](uint64_t step, size_t place) {
      return kMs +
             static_cast<int64_t>((step * 7919 + rank * 104'729 + place) * (step + rank) % 500'009);
    };
  }
  return ranks;
}

TEST(BlockJob, GoesDownEveryRungOfALongBlock) {
  std::set<size_t> window_counts;
  for (uint64_t budget = 2500; budget < 100'000; budget += budget / 3) {
    SCOPED_TRACE(budget);
    RowsToTrace run(noisy_ranks(), budget, kMaxBlockWindows);
    run.add_block(kMaxBlockWindows,
                  {.steps = {}, .is_last = true, .most_detailed_steps = kMaxBlockWindows});
    const query::Trace trace = run.open();
    ASSERT_EQ(trace.block_count(), 1);
    EXPECT_LE(trace.stored_bytes(), budget);
    window_counts.insert(trace.windows().size());
    const query::BlockReader reader(trace, 0);
    Grid values;
    reader.decode_tile(1, values);
    for (const query::Window& window : trace.windows()) {
      int64_t sum_ns = 0;
      for (uint64_t step = window.steps.first; step < window.steps.end(); ++step)
        sum_ns += run.processes[7].ns(step, 0);
      EXPECT_NEAR(values.line(window.plane, 0)[3], sum_ns, reader.tolerance_ns(window.plane, 0));
      EXPECT_TRUE(window.steps.count <= kBlockSteps || trace.block(0).shape.wide());
    }
  }
  EXPECT_GT(window_counts.size(), 4);
  EXPECT_EQ(*window_counts.rbegin(), kMaxBlockWindows);
}

TEST(BlockJob, SavesALongBlockWholeAtACrashOrElseItsLastStepsByThemselves) {
  for (uint64_t budget = 2500; budget < 100'000; budget += budget / 3) {
    SCOPED_TRACE(budget);
    RowsToTrace run(noisy_ranks(), budget, 100'000);
    for (uint64_t left = 250; left > 0; left = 250 - run.open().steps()) {
      run.add_block(left, {.steps = {},
                           .is_last = true,
                           .last_moments_end = 250,
                           .has_crashed = true,
                           .most_detailed_steps = kMaxBlockWindows});
    }
    const query::Trace trace = run.open();
    EXPECT_TRUE(std::ranges::all_of(trace.windows(), &query::Window::saved));
    EXPECT_TRUE(budget < 15'000 || trace.windows().back().steps.count == 1);
    EXPECT_TRUE(budget < 50'000 || trace.block_count() == 1);
  }
}

TEST(BlockJob, FitsABlockWithoutRegionsIntoAnyBudget) {
  auto ranks = ranks_of(8, steady({{{"a"}, 20}, {{"b"}, 20}}));
  for (int64_t rank = 0; rank < 8; ++rank)
    ranks[rank].ns = [rank](uint64_t step, size_t) { return (step * 31 + rank * 17) % 23 * kMs; };
  for (uint64_t budget = 1500; budget < 20'000; budget += budget / 8) {
    RowsToTrace run(ranks, budget, 192);
    run.add_block(64);
    run.processes = ranks_of(8, steady({}));
    const auto record = std::get<BlockJob::Record>(run.add_block(64));
    EXPECT_TRUE(std::isfinite(record.manifest.ledger().noise_scale()));
    EXPECT_TRUE(record.manifest.block().gaps().empty());
    EXPECT_EQ(query::read_summary(run.open(), 1).windows.regions(), 0);
  }
}

TEST(BlockJob, MostRanksDecideARegionsKindAndTheDisputeIsKept) {
  auto ranks = ranks_of(6, steady({{{"solve"}, 5}, {{"halo", RegionKind::kWait}, 1}, {{"io"}, 1}}));
  ranks[0] = steady({{{"solve", RegionKind::kWait}, 9}, {{"halo"}, 1}});
  RowsToTrace run(ranks);
  run.add_block(4);
  EXPECT_THAT(run.open().regions(),
              ElementsAre(Region{"solve", RegionKind::kWork, "", "", true},
                          Region{"halo", RegionKind::kWait, "", "", true}, Region{"io"}));
}

TEST(BlockJob, FoldsTheSmallestRegionsAndLosesNoTime) {
  std::vector<FakeProcess> ranks;
  int64_t sums_ns[2] = {};
  for (int rank = 0; rank < 9; ++rank) {
    std::vector<std::pair<Region, int64_t>> regions = {{{std::string(kOtherWork)}, 3}};
    for (int i = 0; i < 200; ++i) {
      regions.push_back({{fmt::format("{} {}", rank, i), static_cast<RegionKind>(i % 2)}, i});
    }
    for (const auto& [region, ms] : regions) sums_ns[static_cast<int>(region.kind)] += ms * kMs;
    ranks.push_back(steady(regions));
  }
  RowsToTrace run(ranks);
  run.add_block(3);
  const query::Trace trace = run.open();
  ASSERT_EQ(trace.regions().size(), kMaxRegions);
  EXPECT_TRUE(trace.column_of("4 199") && trace.column_of(kOtherWaits) && !trace.column_of("0 1"));
  const Summary summary = query::read_summary(trace, 0);
  for (size_t column = 0; column < kMaxRegions; ++column) {
    sums_ns[static_cast<int>(trace.regions()[column].kind)] -=
        static_cast<int64_t>(summary.windows.at(2, column).sum_ns);
  }
  EXPECT_THAT(sums_ns, ElementsAre(0, 0));
  // The folds are far larger than any value that was recorded, and must not loosen its bound.
  const query::BlockReader reader(trace, 0);
  for (size_t column = 0; column < kMaxRegions; ++column)
    EXPECT_LE(reader.tolerance_ns(2, column), 199 * kMs / 50);
}

TEST(BlockJob, MatchesCountsByNameAndNeverTakesThemForTime) {
  const Region cells = {"cells", RegionKind::kCount}, solves = {"solve", RegionKind::kCount};
  auto ranks = ranks_of(9, steady({{cells, 9000}, {{"solve"}, 5}}));
  ranks[2] = steady({{{"solve"}, 5}, {solves, 3}, {cells, 7000}});
  ranks[8] = steady({{{"solve"}, 5}});
  RowsToTrace run(ranks);
  run.add_block(3);
  const query::Trace trace = run.open();
  EXPECT_THAT(trace.regions(), ElementsAre(Region{"solve"}));
  ASSERT_THAT(trace.counts(), ElementsAre("cells", "solve"));
  EXPECT_EQ(trace.groups().size(), 1);
  const query::BlockReader reader(trace, 0);
  EXPECT_EQ(reader.summary().windows.total_work(1).sum_ns, 45 * kMs);
  EXPECT_THAT(reader.decode_counts(0).line(1, 0),
              ElementsAre(9000 * kMs, 9000 * kMs, 7000 * kMs, 9000 * kMs));
  EXPECT_THAT(reader.decode_counts(0).line(1, 1), ElementsAre(0, 0, 3 * kMs, 0));
  EXPECT_THAT(reader.decode_counts(1).line(2, 0), ::testing::Each(9000 * kMs));
  EXPECT_THAT(reader.decode_counts(2).line(1, 0), ElementsAre(0));
  EXPECT_FALSE(trace.lacks_counts());
}

TEST(BlockJob, SaysSoIfTheRanksTogetherHaveTooManyCounts) {
  std::vector<FakeProcess> ranks;
  for (uint32_t rank = 0; rank <= kMaxBlockCounts; ++rank)
    ranks.push_back(steady({{{"solve"}, 5}, {{std::to_string(rank), RegionKind::kCount}, 1}}));
  RowsToTrace run(ranks);
  run.add_block(3);
  EXPECT_EQ(run.open().counts().size(), kMaxBlockCounts);
  EXPECT_TRUE(run.open().lacks_counts());
}

TEST(BlockJob, TimesStepsByTheLastRankToEndThemThoughHostsClocksDisagree) {
  auto ranks = ranks_of(6, steady({{{"a"}, 5}}));
  ranks[5].clock_error_ns = 600'000 * kMs;
  ranks[2].step_ns = 400 * kMs;
  RowsToTrace run(ranks);
  run.add_block(3);
  run.add_block(3);
  const query::Trace trace = run.open();
  for (int64_t step = 0; step < 6; ++step) {
    EXPECT_EQ(trace.time_of(step).begin_ns(), step * 400 * kMs);
    EXPECT_EQ(trace.time_of(step).wall_ns, 400 * kMs);
    EXPECT_EQ(trace.time_of(step).label, step + 1);
  }
}

TEST(BlockJob, CountsAPauseOnceThoughItFallsInAStepForSomeAndTheFirstTickForOthers) {
  constexpr int64_t kPauseNs = 50'000 * kMs;
  for (const uint64_t paused_step_of_the_rest : {3, 4}) {
    auto ranks = ranks_of(6, steady({{{"a"}, 5}}));
    for (uint64_t rank = 0; rank < 6; ++rank) {
      ranks[rank].paused_step = rank < 3 ? paused_step_of_the_rest : 4;
      ranks[rank].pause_ns = kPauseNs;
    }
    RowsToTrace run(ranks);
    tree::BlockOrder by_clock;
    by_clock.tick_us = ranks[0].step_ns / 1000;
    run.add_block(4);
    run.add_block(4, by_clock);
    EXPECT_EQ(run.open().elapsed_ns(), 8 * ranks[0].step_ns + kPauseNs);
  }
}

TEST(BlockJob, KeepsTheFewestCallsAndTheShortestOfEachWait) {
  RowsToTrace run(ranks_of(6, steady({{{"reduce", RegionKind::kWait}, 5}})));
  for (const uint64_t calls : {100, 250}) {
    for (uint64_t rank = 1; rank < 6; ++rank) {
      wire::Observation& seen = run.processes[rank].observation = {};
      seen.add_calls(calls + rank);
      seen.add_shortest_call_ns(900 - rank);
    }
    run.add_block(4);
  }
  const query::Trace trace = run.open();
  EXPECT_EQ(trace.block(0).calls.at(0).fewest, 101);
  EXPECT_EQ(trace.block(1).calls.at(0).fewest, 150);
  EXPECT_EQ(trace.block(1).calls.at(0).shortest_ns, 895);
}

void add_interval(FakeProcess& process, StepRange steps, uint64_t off_core_ms,
                  uint64_t stopped_ms = 0) {
  wire::Observation::Interval& interval = *process.observation.add_intervals();
  interval.set_first_step(steps.first);
  interval.set_steps(steps.count);
  interval.set_off_core_us(off_core_ms * 1000);
  interval.set_stopped_us(stopped_ms * 1000);
}

TEST(BlockJob, JoinsLikeIntervalsOfInterferenceAndSplitsThemAtBlocks) {
  auto ranks = ranks_of(12, steady({{{"a"}, 5}}));
  for (FakeProcess& rank : ranks) rank.observation.set_threads(2);
  for (const int rank : {3, 4, 11}) {
    add_interval(ranks[rank], {10, 2}, 100);
    add_interval(ranks[rank], {12, 8}, 400);
  }
  add_interval(ranks[7], {11, 1}, 0, 5000);
  RowsToTrace run(ranks);
  run.add_block(16);
  run.add_block(16);
  const query::Trace trace = run.open();
  const std::vector<RankRange> busy = {{3, 2}, {11, 1}};
  EXPECT_THAT(trace.block(0).interference,
              ElementsAre(Interference{{{7, 1}}, {11, 1}, 0, 5000 * kMs},
                          Interference{busy, {10, 6}, 300 * kMs, 0}));
  EXPECT_THAT(trace.block(1).interference, ElementsAre(Interference{busy, {16, 4}, 200 * kMs, 0}));
  EXPECT_TRUE(trace.block(0).scheduler_read && !trace.block(0).more_interference);
  EXPECT_EQ(trace.threads_of(5), 2);
}

TEST(BlockJob, KeepsTheWorstInterferenceAndSaysThatThereWasMore) {
  auto ranks = ranks_of(20, steady({{{"a"}, 5}}));
  for (uint64_t rank = 0; rank < 20; ++rank) add_interval(ranks[rank], {3 * rank, 1}, 10 + rank);
  RowsToTrace run(ranks);
  run.add_block(64);
  const query::Trace trace = run.open();
  EXPECT_TRUE(trace.block(0).more_interference);
  EXPECT_EQ(trace.block(0).interference.front(), (Interference{{{19, 1}}, {57, 1}, 29 * kMs, 0}));
}

TEST(BlockJob, SavesBlocksThatAreCutShortOfWhatARecordTakes) {
  constexpr uint64_t kPlannedSteps = 10'000;
  FakeProcess process = steady({{{"a"}, 0}, {{"b"}, 0}, {{"c"}, 0}});
  process.ns = [](uint64_t step, size_t place) { return kMs + (step * 7919 + place) % 100'003; };
  RowsToTrace run(ranks_of(8, process), 20 * kPlannedSteps, kPlannedSteps);
  for (const uint64_t steps : {64, 3, 1, 2, 64, 1, 64, 64, 64}) run.add_block(steps);
  const query::Trace trace = run.open();
  EXPECT_TRUE(std::ranges::all_of(trace.windows(), &query::Window::saved));
  EXPECT_LE(trace.stored_bytes(), 18 * trace.steps());  // It has paid back what it borrowed.
}

TEST(BlockJob, WidensPastABlockBeforeAnyGap) {
  constexpr uint64_t kSteps = 20'000;
  FakeProcess process = steady({{{"a"}, 0}, {{"b"}, 0}, {{"c"}, 0}});
  process.ns = [](uint64_t step, size_t place) { return kMs + (step * 7919 + place) % 100'003; };
  RowsToTrace run(ranks_of(8, process), kSteps, kSteps);
  for (uint64_t steps = kBlockSteps; run.open().steps() + steps <= kSteps;) {
    const BlockJob::Next next = run.add_block(steps, {.steps = {}, .can_widen = true});
    const auto* too_narrow = std::get_if<BlockJob::TooNarrow>(&next);
    steps = too_narrow ? too_narrow->steps : std::get<BlockJob::Record>(next).next_steps;
  }
  const query::Trace trace = run.open();
  EXPECT_TRUE(std::ranges::all_of(trace.windows(), &query::Window::saved));
  EXPECT_LE(trace.stored_bytes(), kSteps);
  EXPECT_GT(trace.stored_bytes(), kSteps * 8 / 10);

  const query::Window& widest = *std::ranges::max_element(
      trace.windows(), {}, [](const query::Window& window) { return window.steps.count; });
  ASSERT_GT(widest.steps.count, kBlockSteps);
  for (const query::Window& window : trace.windows()) {
    int64_t sum_ns = 0;
    for (uint64_t step = window.steps.first; step < window.steps.end(); ++step)
      sum_ns += process.ns(step, 1);
    Grid values;
    query::BlockReader(trace, window.block).decode_tile(1, values);
    EXPECT_EQ(values.line(window.plane, 1)[3], sum_ns) << window.steps.first;
  }
  EXPECT_EQ(trace.elapsed_ns(), static_cast<int64_t>(trace.steps()) * process.step_ns);
}

}  // namespace
}  // namespace laggard::tree
