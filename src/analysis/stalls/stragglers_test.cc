#include "analysis/stalls/stragglers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numbers>
#include <random>
#include <set>

#include "model/sequences.h"
#include "model/text.h"
#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Model = testing::Run;
using testing::slow_down;

constexpr Range<size_t> kAllWork = {0, Model::kWork};
constexpr Model kCalm = {.ranks = 128, .steps = 160, .spread = 0.01};
constexpr double kStoredOnly = 0;

query::TraceBuilder builder_for(const Grid& grid) {
  return query::TraceBuilder({.ranks = grid.ranks().count, .tile_ranks = 256});
}

query::Trace trace_of(const Grid& grid, const query::BlockOptions& options = {}) {
  return builder_for(grid).add_steps(Model::regions(), grid, options).end().open();
}

Stragglers search(const query::Trace& trace, double most_values = kUsualSearchValues) {
  return find_stragglers(trace, query::Selection::all(trace), most_values);
}

// Also checks each one's time against the truth.
std::vector<Episode> episodes_of(const Grid& grid, const query::BlockOptions& options = {},
                                 double most_values = kUsualSearchValues) {
  const query::Trace trace = trace_of(grid, options);
  std::vector<Episode> episodes = search(trace, most_values).episodes;
  for (const Episode& episode : episodes) {
    int64_t ns = 0;
    for (uint64_t step = episode.steps.first; step < episode.steps.end(); ++step)
      ns += grid.line(step, episode.column)[episode.rank];
    EXPECT_NEAR(episode.ns, ns, episode.exact ? 0 : 0.1 * ns);
  }
  return episodes;
}

MATCHER_P2(Is, steps, ranks, "") {
  return arg.steps == steps && arg.ranks.size() == ranks.count && arg.ranks[0] == ranks.first;
}

auto is(StepRange steps, RankRange ranks) { return Is(steps, ranks); }

TEST(Stragglers, AStallInARegionThatIsOtherwiseSkippedCountsOnlyIfSamplesNamedIt) {
  Grid grid = kCalm.grid();
  slow_down(grid, {0, kCalm.steps}, {0, kCalm.ranks}, {5, 1}, 0);
  grid.line(90, 5)[7] = 2'000'000'000;
  EXPECT_THAT(episodes_of(grid), IsEmpty());
  std::vector<Region> regions = Model::regions();
  regions[5].sampling_error_ns = 10'000'000;
  EXPECT_THAT(search(builder_for(grid).add_steps(regions, grid, {}).end().open()).episodes,
              ElementsAre(is({90, 1}, {7, 1})));
}

TEST(Stragglers, PartsOfALagThatStandOutAloneKeepTheirNamesAndCountOnce) {
  Grid grid = Model{.ranks = 256, .steps = 64, .regrid_every = 64, .noise = 0.2}.grid();
  for (size_t region = 1; region < Model::kWork; ++region)
    slow_down(grid, {0, 64}, {0, 256}, {region, 1}, 13e6 / Model::kRegionNs[region]);
  slow_down(grid, {30, 1}, {77, 1}, {1, 2}, 8);
  slow_down(grid, {30, 1}, {77, 1}, {3, 3}, 2.1);
  std::set<uint32_t> named;
  double excess_ns = 0;
  for (const Episode& episode : episodes_of(grid)) {
    if (episode.rank != 77 || episode.steps.first != 30) continue;
    named.insert(episode.column);
    excess_ns += episode.excess_ns();
  }
  EXPECT_THAT(named, ::testing::IsSupersetOf({1U, 2U}));
  double true_ns = -5 * 13e6;
  for (size_t region = 1; region <= 5; ++region) true_ns += grid.line(30, region)[77];
  EXPECT_NEAR(excess_ns / true_ns, 1, 0.2);
}

TEST(Stragglers, MergeStepsAcrossBlocksAndRanksOfAHost) {
  Grid grid = kCalm.grid();
  slow_down(grid, {62, 4}, {32, 8}, {1, 1}, 3);
  slow_down(grid, {63, 1}, {100, 1}, {1, 1}, 3);
  for (const uint32_t window_steps : {1, 8}) {
    for (const double most_values : {kUsualSearchValues, kStoredOnly}) {
      const std::vector<Episode> found =
          episodes_of(grid, {.window_steps = window_steps}, most_values);
      ASSERT_THAT(found, ElementsAre(is({62, 4}, {32, 8}), is({63, 1}, {100, 1})));
      EXPECT_NEAR(found[0].excess_ns(), 4 * 120e6, 25e6);
      EXPECT_TRUE(found[0].exact);
    }
  }
}

TEST(Stragglers, ALongSpellThatRunsIntoARiseOfAllIsNotSaidToEndThere) {
  Grid grid = kCalm.grid();
  slow_down(grid, {80, 7}, {49, 1}, {1, 1}, 4);
  slow_down(grid, {84, 15}, {0, kCalm.ranks}, {1, 1}, 20);
  slow_down(grid, {20, 4}, {9, 1}, {1, 1}, 4);
  for (const double most_values : {kUsualSearchValues, kStoredOnly}) {
    const std::vector<Episode> found = episodes_of(grid, {}, most_values);
    EXPECT_THAT(found, ::testing::Contains(is({20, 4}, {9, 1})));
    EXPECT_THAT(found, ::testing::Not(::testing::Contains(is({80, 4}, {49, 1}))));
  }
}

TEST(Stragglers, LongMildSpellsAreListedWherever) {
  for (const StepRange steps : {StepRange{70, 48}, {41, 48}, {64, 48}, {16, 48}, {33, 110}}) {
    for (const Range<size_t> regions : {kAllWork, {1, 1}}) {
      Grid grid = Model{.ranks = 64, .steps = 200, .spread = 0.05, .noise = 0.04}.grid();
      slow_down(grid, steps, {9, 1}, regions, 1.8);
      EXPECT_THAT(episodes_of(grid), ElementsAre(is(steps, {9, 1})));
    }
  }
}

TEST(Stragglers, ALongStallThatBeginsAndEndsInsideStepsIsListed) {
  for (const uint64_t length : {6, 40}) {
    for (const double part : {1.25, 1.5, 1.75, 2.0, 2.5}) {
      Grid grid = Model{.ranks = 64, .steps = 200, .spread = 0.01}.grid();
      slow_down(grid, {70, length}, {9, 1}, {1, 1}, 3);
      for (const uint64_t step : {uint64_t{69}, 70 + length})
        slow_down(grid, {step, 1}, {9, 1}, {1, 1}, part);
      const std::vector<Episode> found = episodes_of(grid);
      ASSERT_FALSE(found.empty()) << length << ' ' << part;
      EXPECT_EQ(found[0].rank, 9U);
      EXPECT_EQ(found[0].steps.within({70, length}).count, length);
    }
  }
}

TEST(Stragglers, ALongSpellThatBeginsInsideAWidenedWindowIsListedWhole) {
  for (const StepRange steps : {StepRange{91, 106}, {83, 100}, {94, 70}}) {
    Grid grid = Model{.ranks = 64, .steps = 320, .spread = 0.01}.grid();
    slow_down(grid, steps, {9, 1}, {1, 1}, 9);
    const std::vector<Episode> found = episodes_of(grid, {.window_steps = 16});
    ASSERT_EQ(found.size(), 1U);
    EXPECT_GE(found[0].steps.within(steps).count + 2, steps.count);
    EXPECT_NEAR(found[0].excess_ns(), 8 * 60e6 * steps.count, 60e6 * steps.count);
  }
}

TEST(Stragglers, OneInASmallRegionIsListedOnAnyBudget) {
  Grid grid = kCalm.grid();
  for (const size_t step : {20, 63, 64, 100})
    slow_down(grid, {step, 1}, {static_cast<uint32_t>(step), 1}, {5, 1}, 3);
  const auto listed = [&](const query::BlockOptions& options) {
    std::set<std::pair<uint64_t, int64_t>> figures;
    for (const Episode& of : episodes_of(grid, options)) figures.emplace(of.steps.first, of.ns);
    return figures;
  };
  const auto summed = listed({.window_steps = 8});
  EXPECT_EQ(summed.size(), 4U);
  EXPECT_EQ(listed({.window_steps = 8, .work_steps = true}), summed);
  EXPECT_EQ(listed({}), summed);
}

TEST(Stragglers, LoadInARegionThatSkipsStepsIsNotCutIntoStalls) {
  Grid grid = Model{.ranks = 64, .steps = 256, .spread = 0.01}.grid();
  for (size_t step = 0; step < 256; ++step) {
    if (step % 4 != 0) slow_down(grid, {step, 1}, {0, 64}, {1, 1}, 0);
  }
  slow_down(grid, {100, 156}, {9, 1}, {1, 1}, 3);
  slow_down(grid, {40, 1}, {20, 1}, {1, 1}, 3);
  for (const double most_values : {kUsualSearchValues, kStoredOnly})
    EXPECT_THAT(episodes_of(grid, {}, most_values), ElementsAre(is({40, 1}, {20, 1})));
}

TEST(Stragglers, ACrowdIsListedWholeThoughItFillsTilesAndTheBlocksRoom) {
  for (const RankRange ranks : {RankRange{256, 256}, {30, 256}, {100, 128}, {0, 450}}) {
    Grid grid = Model{.ranks = 512, .steps = 128, .spread = 0.03}.grid();
    slow_down(grid, {25, 10}, ranks, {0, 1}, 2.5);
    slow_down(grid, {50, 1}, {7, 1}, {5, 1}, 3);
    const std::vector<Episode> found = episodes_of(grid);
    EXPECT_THAT(found, ElementsAre(is({25, 10}, ranks), is({50, 1}, {7, 1})));
    EXPECT_THAT(episodes_of(grid, {.window_steps = 8, .work_steps = true}),
                ElementsAre(is({25, 10}, ranks), is({50, 1}, {7, 1})));
  }
}

TEST(Stragglers, InALargeTraceTheListsSayWhereToLook) {
  Grid grid = Model{.ranks = 512, .steps = 448, .spread = 0.03}.grid();
  slow_down(grid, {280, 3}, {256, 256}, {0, 1}, 3);
  const query::Trace trace = trace_of(grid);
  const Stragglers found = search(trace, 512 * 7 * 64);
  EXPECT_THAT(found.episodes, ElementsAre(is({280, 3}, {256, 256})));
  EXPECT_EQ(found.unsearched_steps, 384U);
  EXPECT_THAT(describe_limits(found), ElementsAre(HasSubstr("--thorough")));
}

TEST(Stragglers, NewLoadIsNoneAtABlocksEdgeOrTheRunsEnd) {
  Grid grid = kCalm.grid();
  slow_down(grid, {62, 98}, {5, 1}, {0, 1}, 3);
  slow_down(grid, {150, 10}, {70, 1}, kAllWork, 2);
  slow_down(grid, {127, 33}, {90, 20}, kAllWork, 1.4);  // Too many for the lists to show.
  EXPECT_THAT(episodes_of(grid, {}, kStoredOnly), IsEmpty());
  slow_down(grid, {0, 160}, {50, 1}, {1, 1}, 0.25);  // Too light for the lists to show it.
  slow_down(grid, {0, 66}, {50, 1}, {1, 1}, 3);
  EXPECT_THAT(episodes_of(grid), IsEmpty());
  EXPECT_THAT(episodes_of(grid, {.window_steps = 4}), IsEmpty());
}

TEST(Stragglers, LoadThatMovesIsNoneButAStallAboveItIs) {
  for (const size_t stay : {12, 40, 100}) {
    Grid grid = Model{.ranks = 128, .steps = 400, .spread = 0.01}.grid();
    for (size_t step = 0; step < 400; ++step)
      slow_down(grid, {step, 1}, {static_cast<uint32_t>(2 * step / stay), 2}, {1, 1}, 3);
    slow_down(grid, {150, 1}, {100, 1}, {1, 1}, 3);
    slow_down(grid, {270, 30}, {110, 1}, {1, 1}, 6);
    for (const double most_values : {kUsualSearchValues, kStoredOnly}) {
      EXPECT_THAT(episodes_of(grid, {}, most_values),
                  ElementsAre(is({270, 30}, {110, 1}), is({150, 1}, {100, 1})))
          << stay << most_values;
    }
  }
}

// Requires just those threefold stalls, by step and rank, with and without widened windows and a
// search.
void expect_only(Grid grid, const std::set<std::pair<uint64_t, uint32_t>>& stalls) {
  for (const auto& [step, rank] : stalls) slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, 3);
  for (const uint32_t window_steps : {1, 8}) {
    const query::Trace trace = trace_of(grid, {.window_steps = window_steps});
    for (const double most_values : {kUsualSearchValues, kStoredOnly}) {
      std::set<std::pair<uint64_t, uint32_t>> listed;
      for (const Spell& of : search(trace, most_values).spells)
        listed.emplace(of.steps.first, of.rank);
      EXPECT_EQ(listed, stalls) << window_steps << ' ' << most_values;
    }
  }
}

TEST(Stragglers, AQuickFrontIsNoneButStallsOnAndBesideItAre) {
  for (const double half_width : {2.5, 5.0, 12.0}) {
    Grid grid = Model{.ranks = 512, .steps = 160, .spread = 0.01}.grid();
    for (size_t step = 0; step < 160; ++step) {
      for (uint32_t rank = 0; rank < 512; ++rank) {
        const double off = (rank - 3.0 * step) / half_width;
        slow_down(grid, {step, 1}, {rank, 1}, kAllWork, std::max(2 - off * off, 1.0));
      }
    }
    SCOPED_TRACE(half_width);
    expect_only(grid, {{0, 300}, {30, 90}, {63, 400}, {100, 300}, {120, 20}, {159, 100}});
  }
}

TEST(Stragglers, SunriseIsNoneButAStallByDayIs) {
  for (const uint32_t stride : {1, 37}) {  // With the second, neighbours in rank lie far apart.
    Grid grid = Model{.ranks = 512, .steps = 200, .spread = 0.01}.grid();
    for (size_t step = 0; step < 200; ++step) {
      for (uint32_t rank = 0; rank < 512; ++rank) {
        const double sun = std::cos(2 * std::numbers::pi * (rank * stride + step) / 48);
        slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, std::clamp(0.5 + 4 * sun, 0.1, 1.0));
      }
    }
    SCOPED_TRACE(stride);
    expect_only(grid, {{50, 48}, {96, 240}, {140, 480}});
  }
}

TEST(Stragglers, ADayOfTwoOrThreeRunsOfItsRegionIsNone) {
  for (const double day : {24.3, 29.0, 38.0}) {
    Grid grid = Model{.ranks = 128, .steps = 192, .spread = 0.01}.grid();
    for (size_t step = 0; step < 192; ++step) {
      for (uint32_t rank = 0; rank < 128; ++rank) {
        const double sun = std::cos(2 * std::numbers::pi * (rank / 16.0 + step / day)) - 0.3;
        slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, step % 4 == 0 ? 0.1 + std::max(sun, 0.0) : 0);
      }
    }
    SCOPED_TRACE(day);
    expect_only(grid, {});
  }
}

TEST(Stragglers, SummedWindowsListNoRankThatFullDetailDoesNot) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Grid grid =
        Model{.ranks = 96, .steps = 160, .spread = 0.01, .noise = 0.06, .seed = seed}.grid();
    std::mt19937_64 random(seed);
    for (uint32_t rank = 0; rank < 96; ++rank)
      slow_down(grid, {random() % 150, 1 + random() % 6}, {rank, 1}, {1, 1}, 1.4 + 0.01 * rank);
    const auto listed = [&](uint32_t window_steps) {
      const query::Trace trace =
          builder_for(grid)
              .set_groups({{"air", {{0, 64}}}, {"sea", {{64, 32}}}})
              .add_steps(Model::regions(), grid, {.window_steps = window_steps})
              .end()
              .open();
      const auto ranks = mapped(search(trace).spells, &Spell::rank);
      return std::set(ranks.begin(), ranks.end());
    };
    EXPECT_GT(listed(8).size(), 5U);
    EXPECT_THAT(listed(8), ::testing::IsSubsetOf(listed(1))) << seed;
  }
}

TEST(Stragglers, HiccupsHideNoLongStall) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    const uint32_t ranks = 3 + seed % 12;
    Grid grid =
        Model{.ranks = ranks, .steps = 50, .spread = 0, .noise = 0.005, .seed = seed}.grid();
    slow_down(grid, {20, 10}, {2, 1}, {2, 1}, 3);
    std::mt19937_64 random(seed);
    for (int hiccup = 0; hiccup < 5; ++hiccup) {
      const size_t step = 14 + random() % 22;
      const auto pause_ns = static_cast<int64_t>(random() % 45'000'000);
      for (int64_t& ns : grid.line(step, 2)) ns += random() % 4 > 0 ? pause_ns : 0;
    }
    uint64_t listed = 0;
    for (const Spell& of : search(trace_of(grid)).spells)
      listed += of.rank == 2 ? of.steps.within({20, 10}).count : 0;
    EXPECT_GE(listed, 8U) << seed;
  }
}

TEST(Stragglers, LoadThatMovesIsNoneInWidenedWindows) {
  Grid grid = Model{.ranks = 64, .steps = 448, .spread = 0.01}.grid();
  for (size_t step = 0; step < 448; ++step)
    slow_down(grid, {step, 1}, {static_cast<uint32_t>((step + 5) / 36 * 4), 4}, {1, 1}, 3);
  EXPECT_THAT(episodes_of(grid, {.window_steps = 16}), IsEmpty());
}

TEST(Stragglers, ALongSpellIsListedThoughOthersAreAlwaysSlower) {
  Grid grid = kCalm.grid();
  slow_down(grid, {0, 160}, {32, 32}, {1, 1}, 3);
  slow_down(grid, {50, 40}, {9, 1}, {1, 1}, 2);
  EXPECT_THAT(episodes_of(grid), ElementsAre(is({50, 40}, {9, 1})));
}

TEST(Stragglers, SomeSevereStepsNeedNoSearchThoughOthersAreAlwaysSlower) {
  Grid grid = kCalm.grid();
  slow_down(grid, {0, 160}, {32, 32}, {1, 1}, 4);
  slow_down(grid, {80, 6}, {9, 1}, {1, 1}, 3);
  EXPECT_THAT(episodes_of(grid, {}, kStoredOnly), ElementsAre(is({80, 6}, {9, 1})));
}

TEST(Stragglers, FrequentPausesAreAllListed) {
  Grid grid = Model{.ranks = 256, .steps = 200, .spread = 0.01}.grid();
  for (uint32_t rank = 0; rank < 256; ++rank) {
    for (const size_t first : {3, 101})
      slow_down(grid, {first + rank * 37 % 95, 1}, {rank, 1}, {0, 1}, 3);
  }
  const Stragglers found = search(trace_of(grid));
  size_t listed = 0;
  for (const Episode& episode : found.episodes) listed += episode.ranks.size();
  EXPECT_EQ(listed, 512U);
}

size_t count_listed(const Stragglers& found) {
  return sum_of(found.episodes, [](const Episode& of) { return of.ranks.size(); });
}

TEST(Stragglers, MildPausesAreListedThoughEveryStepHasOne) {
  for (const uint32_t ranks : {8, 64, 256}) {
    Grid grid = Model{.ranks = ranks, .steps = 200, .spread = 0.01}.grid();
    size_t pauses = 0;
    for (size_t step = 5; step < 195; ++step) {
      for (uint32_t first = 0; first < ranks; first += 64, ++pauses) {
        const auto rank =
            static_cast<uint32_t>(first + (step * 27 + first * first / 512) % std::min(ranks, 64U));
        slow_down(grid, {step, 1}, {rank, 1}, {0, 1}, 1.6);
      }
    }
    const Stragglers found = search(trace_of(grid));
    EXPECT_EQ(count_listed(found) + found.periodic.size(), pauses) << ranks;
  }
}

TEST(Stragglers, ARiseOfOverAFifthIsListedHoweverLongItLasts) {
  for (const uint64_t length : {2, 10, 30, 100}) {
    Grid grid = Model{.ranks = 64, .steps = 200, .spread = 0, .noise = 0.01}.grid();
    slow_down(grid, {70, length}, {9, 1}, {0, 1}, 1.3);
    EXPECT_THAT(episodes_of(grid), ElementsAre(is({70, length}, {9, 1})));
    if (length > kBlockSteps) continue;
    EXPECT_THAT(episodes_of(grid, {}, kStoredOnly), ElementsAre(is({70, length}, {9, 1})));
  }
}

TEST(Stragglers, RisesThatWereTakenForLoadAreOwnedUpTo) {
  Grid grid = kCalm.grid();
  EXPECT_THAT(describe_limits(search(trace_of(grid))), IsEmpty());
  for (size_t step = 0; step < 150; step += 2)
    slow_down(grid, {step, 10}, {static_cast<uint32_t>(step * 37 % 127), 1}, {0, 1}, 3);
  EXPECT_THAT(describe_limits(search(trace_of(grid))),
              ::testing::Contains(HasSubstr("left out as load that moves")));
}

TEST(Stragglers, TheWorstIsListedOnAnyBudgetThoughBriefOnesFillTheBlock) {
  for (const uint64_t length : {8, 20, 45}) {
    Grid grid = Model{.ranks = 128, .steps = 256, .spread = 0.01}.grid();
    std::mt19937_64 random(length);
    for (int i = 0; i < 2500; ++i)
      slow_down(grid, {random() % 256, 1}, {static_cast<uint32_t>(10 + random() % 118), 1},
                {1 + random() % 3, 1}, 3);
    slow_down(grid, {75, length}, {9, 1}, {0, 1}, 2);
    for (const query::BlockOptions& options : {query::BlockOptions{.window_steps = 8},
                                               {.window_steps = 16, .step_lists = false},
                                               {.window_steps = 64, .step_lists = false}}) {
      const std::vector<Episode> found = search(trace_of(grid, options)).episodes;
      ASSERT_FALSE(found.empty());
      EXPECT_THAT(found[0], is({75, length}, {9, 1})) << options.window_steps;
    }
  }
}

TEST(Stragglers, OneInTheLastStepMayGoOn) {
  Grid grid = kCalm.grid();
  slow_down(grid, {159, 1}, {5, 1}, {0, 1}, 3);
  const query::Trace trace = trace_of(grid);
  const Stragglers found = search(trace);
  ASSERT_THAT(found.episodes, ElementsAre(is({159, 1}, {5, 1})));
  EXPECT_THAT(to_json_line(trace, found.episodes[0]), HasSubstr("\"ongoing\":true"));
}

TEST(Stragglers, OneThatTheTracerMayHaveCausedIsMarked) {
  Grid grid = kCalm.grid();
  slow_down(grid, {20, 1}, {5, 1}, {1, 1}, 3);
  slow_down(grid, {40, 1}, {9, 1}, {1, 1}, 5);
  const query::Trace trace = trace_of(grid, {.tracer_burst_us = 150'000});
  const Table table = episode_table(trace, search(trace).episodes, 20);
  EXPECT_THAT(table.rows,
              ElementsAre(::testing::Contains("work1"), ::testing::Contains("work1 (tracer?)")));
}

TEST(Stragglers, BlocksOfOneStepAreSearchedTogether) {
  Grid grid = Model{.ranks = 32, .steps = 12}.grid();
  slow_down(grid, {6, 1}, {20, 1}, {2, 1}, 3);
  query::TraceBuilder builder = builder_for(grid);
  for (size_t step = 0; step < grid.windows(); ++step) {
    Grid plane(1, grid.regions(), grid.ranks());
    for (size_t region = 0; region < grid.regions(); ++region)
      std::ranges::copy(grid.line(step, region), plane.line(0, region).begin());
    builder.add_steps(Model::regions(), plane);
  }
  EXPECT_THAT(search(builder.end().open()).episodes, ElementsAre(is({6, 1}, {20, 1})));
}

TEST(Stragglers, PeriodicOutputIsSetAside) {
  Grid grid = kCalm.grid();
  for (size_t step = 5; step < 160; step += 25) slow_down(grid, {step, 1}, {0, 1}, {2, 1}, 8);
  for (size_t step = 5; step < 160; step += 10) {
    for (uint32_t rank = 1; rank < 128; rank += 2) slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, 3);
  }
  slow_down(grid, {42, 1}, {0, 1}, {2, 1}, 3);
  for (const double most_values : {kUsualSearchValues, kStoredOnly}) {
    const Stragglers found = search(trace_of(grid), most_values);
    EXPECT_THAT(found.episodes, ElementsAre(is({42, 1}, {0, 1})));
    EXPECT_EQ(found.periodic.size(), 7U + 16U);
  }
}

TEST(Stragglers, OutputThatOverfillsTheBlocksIsSetAside) {
  for (const size_t period : {4, 6}) {
    Grid grid = Model{.ranks = 256, .steps = 200, .spread = 0.01}.grid();
    for (size_t step = 3; step < 200; step += period) {
      for (uint32_t rank = 0; rank < 256; rank += 2)
        slow_down(grid, {step, 1}, {rank, 1}, {1, 1}, 8);
    }
    slow_down(grid, {42, 1}, {77, 1}, {0, 1}, 3);
    for (const double most_values : {kUsualSearchValues, kStoredOnly})
      EXPECT_THAT(episodes_of(grid, {}, most_values), ElementsAre(is({42, 1}, {77, 1})));
  }
}

TEST(Stragglers, TwoStepsAreEnough) {
  for (const uint64_t step : {0, 1}) {
    Grid grid = Model{.ranks = 256, .steps = 2, .spread = 0.01}.grid();
    EXPECT_THAT(episodes_of(grid), IsEmpty());
    slow_down(grid, {step, 1}, {77, 1}, {0, 1}, 3);
    EXPECT_THAT(episodes_of(grid), ElementsAre(is({step, 1}, {77, 1})));
  }
}

TEST(Stragglers, PeriodicStallsAreListedWhateverTheirSize) {
  for (const RankRange ranks : {RankRange{77, 1}, {32, 32}}) {
    for (const double factor : {3, 6, 50}) {
      Grid grid = kCalm.grid();
      for (size_t step = 5; step < 160; step += 25)
        slow_down(grid, {step, 1}, ranks, {2, 1}, factor);
      const query::Trace trace = trace_of(grid);
      const Stragglers found = search(trace);
      ASSERT_EQ(found.episodes.size(), 7U);
      EXPECT_EQ(found.episodes[0].period, 25U);
      EXPECT_EQ(episode_table(trace, found.episodes, 20).rows.size(), 1U);
    }
  }
}

TEST(Stragglers, ASmallLastTileIsNotBlamedForAStepThatAllShare) {
  Grid grid = Model{.ranks = 259, .spread = 0.01}.grid();
  slow_down(grid, {20, 1}, {0, 259}, {1, 1}, 3);
  slow_down(grid, {40, 1}, {256, 3}, {1, 1}, 3);
  EXPECT_THAT(episodes_of(grid), ElementsAre(is({40, 1}, {256, 3})));
}

TEST(Stragglers, StepsAreComparedWithOthersOfTheirLength) {
  for (const uint64_t seed : {1, 2, 3}) {
    Grid grid = Model{.ranks = 16, .steps = 120, .spread = 0.01, .seed = seed}.grid();
    std::mt19937_64 random(seed);
    std::lognormal_distribution<double> noise(0, 0.5);
    for (size_t step = 0; step < 120; ++step) {
      for (uint32_t rank = 0; rank < 16 && step % 3 != 0; ++rank)
        slow_down(grid, {step, 1}, {rank, 1}, kAllWork, 1e-5 * noise(random));
    }
    slow_down(grid, {60, 1}, {3, 1}, {1, 1}, 3);
    const std::vector<Episode> found = episodes_of(grid);
    ASSERT_THAT(found, ElementsAre(is({60, 1}, {3, 1})));
    EXPECT_NEAR(found[0].excess_ns(), 120e6, 10e6);
  }
}

TEST(Stragglers, OneInAStepThatIsLongForAllIsJudgedByItsPeers) {
  Grid grid(64, 7, {0, 16});
  for (size_t step = 0; step < grid.windows(); ++step) {
    for (uint32_t rank = 0; rank < 16; ++rank) {
      grid.line(step, 0)[rank] = 4'000'000'000;
      grid.line(step, 1)[rank] = (step == 30  ? 36
                                  : rank == 5 ? 7
                                              : 4) *
                                 (1'000'000 + (step * 7 + rank * 3) % 11 * 4'000);
    }
  }
  EXPECT_THAT(episodes_of(grid), IsEmpty());
  grid.line(30, 1)[5] *= 3;
  EXPECT_THAT(episodes_of(grid), ElementsAre(is({30, 1}, {5, 1})));
}

TEST(Stragglers, IdleRanksDoNotMakeTheOthersRhythmAStall) {
  Grid grid = Model{.ranks = 16, .steps = 100, .spread = 0.01}.grid();
  slow_down(grid, {0, 100}, {10, 6}, {1, 1}, 0.01);
  for (const size_t step : {7, 30, 31, 58, 80}) slow_down(grid, {step, 1}, {0, 10}, {1, 1}, 3);
  EXPECT_THAT(episodes_of(grid), IsEmpty());
}

TEST(Stragglers, EachGroupHasItsOwnRhythm) {
  Grid grid = kCalm.grid();
  for (const size_t step : {7, 30, 58, 80, 133}) slow_down(grid, {step, 1}, {96, 32}, {1, 1}, 3);
  slow_down(grid, {58, 1}, {100, 1}, {1, 1}, 3);
  const query::Trace trace = builder_for(grid)
                                 .set_groups({{"air", {{0, 96}}}, {"sea", {{96, 32}}}})
                                 .add_steps(Model::regions(), grid)
                                 .end()
                                 .open();
  const Stragglers found = search(trace);
  ASSERT_THAT(found.episodes, ElementsAre(is({58, 1}, {100, 1})));
  EXPECT_NEAR(found.episodes[0].excess_ns(), 360e6, 30e6);
}

TEST(Stragglers, ACoarseTimersTickIsNone) {
  Grid grid(200, 7, {0, 64});
  std::mt19937_64 random(1);
  for (size_t step = 0; step < 200; ++step) {
    for (int64_t& ns : grid.line(step, 0)) ns = random() % 20 == 0 ? 20'000'000 : 10'000'000;
  }
  for (const size_t step : {89, 91}) grid.line(step, 0)[5] = 10'000'000;
  grid.line(90, 0)[5] = 40'000'000;
  EXPECT_THAT(episodes_of(grid), ElementsAre(is({90, 1}, {5, 1})));
}

// Ranks work, then wait for the slowest, and the clock cuts that into ticks of 100 ms.
Grid ticks_of(double work_ms, double heavy_share, double stall_ms) {
  constexpr size_t kTicks = 300;
  Grid grid(kTicks, 7, {0, 16});
  const auto spend = [&](uint32_t rank, size_t region, double from_ms, double to_ms) {
    for (auto tick = static_cast<size_t>(from_ms / 100); tick < kTicks && tick * 100.0 < to_ms;
         ++tick)
      grid.line(tick, region)[rank] += std::llround(
          1e6 * (std::min(to_ms, tick * 100.0 + 100) - std::max(from_ms, tick * 100.0)));
  };
  std::mt19937_64 random(1);
  std::normal_distribution<double> noise(1, 0.02);
  for (double now_ms = 0; now_ms < kTicks * 100;) {
    std::array<double, 16> ends_ms{};
    for (double& end_ms : ends_ms) end_ms = now_ms + work_ms * noise(random);
    ends_ms[2] += work_ms * heavy_share;
    if (now_ms > 15'000) ends_ms[11] += std::exchange(stall_ms, 0);
    const double next_ms = std::ranges::max(ends_ms) + work_ms / 50;
    for (uint32_t rank = 0; rank < 16; ++rank) {
      spend(rank, 1, now_ms, ends_ms[rank]);
      spend(rank, Model::kWait, ends_ms[rank], next_ms);
    }
    now_ms = next_ms;
  }
  return grid;
}

TEST(Stragglers, ARankThatIsBusyInEveryTickIsNone) {
  Grid grid(300, 7, {0, 8});
  for (size_t tick = 0; tick < 300; ++tick) {
    const int64_t work_ns = tick >= 100 && tick < 170 ? 2'000'000 : 15'000'000;
    std::ranges::fill(grid.line(tick, 1), work_ns);
    std::ranges::fill(grid.line(tick, Model::kWait), 100'000'000 - work_ns);
    grid.line(tick, 1)[2] = 100'000'000;
    grid.line(tick, Model::kWait)[2] = 0;
  }
  EXPECT_THAT(episodes_of(grid, {.tick_ns = 100'000'000}), IsEmpty());
}

// The ranks work so long in each of those ticks of 100 ms, and wait for the rest.
void fill(Grid& grid, StepRange ticks, RankRange ranks, double work_ms, size_t region = 1) {
  for (size_t tick = ticks.first; tick < ticks.end(); ++tick) {
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
      grid.line(tick, 1)[rank] = 0;
      grid.line(tick, region)[rank] = std::llround(work_ms * 1e6);
      grid.line(tick, Model::kWait)[rank] = 100'000'000 - std::llround(work_ms * 1e6);
    }
  }
}

TEST(Stragglers, InTicksAStallIsFoundThoughMostRanksGoOn) {
  Grid grid(300, 7, {0, 64});
  fill(grid, {0, 300}, {0, 64}, 30);
  for (uint64_t tick = 1; tick < 290; tick += 5)
    fill(grid, {tick, 2}, {40, 1}, 100);  // It is heavy.
  fill(grid, {150, 3}, {11, 1}, 100);
  const std::vector<Episode> found = episodes_of(grid, {.tick_ns = 100'000'000});
  ASSERT_THAT(found, ElementsAre(is({150, 3}, {11, 1})));
  EXPECT_EQ(found[0].excess_ns(), 210'000'000);
}

TEST(Stragglers, InTicksAStallOfTwoTicksMayFillOnlyOne) {
  for (const double others_ms : {20, 60}) {
    Grid grid(300, 7, {0, 4});
    fill(grid, {0, 300}, {0, 4}, 95);
    fill(grid, {149, 3}, {0, 4}, others_ms);
    fill(grid, {150, 1}, {0, 4}, 0);
    fill(grid, {149, 3}, {1, 1}, 98);
    fill(grid, {150, 1}, {1, 1}, 100);
    const std::vector<Episode> found = episodes_of(grid, {.tick_ns = 100'000'000});
    if (others_ms == 60) {
      EXPECT_THAT(found, IsEmpty());
      continue;
    }
    ASSERT_THAT(found, ElementsAre(is({149, 3}, {1, 1})));
    EXPECT_EQ(found[0].excess_ns(), 256'000'000);
  }
}

TEST(Stragglers, InTicksAFinishMakesNoStallOfTheRest) {
  Grid grid(300, 7, {0, 3});
  for (size_t tick = 0; tick < 299; ++tick) {
    for (uint32_t rank = tick < 190 ? 0 : 1; rank < 3; ++rank) {
      grid.line(tick, 1)[rank] = 80'000'000;
      grid.line(tick, 2)[rank] = 20'000'000;
    }
  }
  fill(grid, {299, 1}, {1, 2}, 50);
  const query::Trace trace = query::TraceBuilder({.ranks = 3})
                                 .depart({{{0, 1}}, 190})
                                 .add_steps(Model::regions(), grid, {.tick_ns = 100'000'000})
                                 .end()
                                 .open();
  EXPECT_THAT(find_stragglers(trace, query::Selection::all(trace)).episodes, IsEmpty());
}

TEST(Stragglers, InTicksStartingUpAndCatchingUpAreNone) {
  Grid grid(300, 7, {0, 64});
  fill(grid, {0, 300}, {0, 64}, 60);
  const auto work_alone = [&](StepRange ticks, double work_ms, size_t region) {
    fill(grid, ticks, {0, 64}, 0);
    fill(grid, ticks, {11, 1}, work_ms, region);
  };
  work_alone({1, 5}, 100, 1);
  work_alone({50, 10}, 99.9, 1);  // It still ends steps.
  fill(grid, {100, 10}, {0, 64}, 100, 2);
  fill(grid, {200, 10}, {0, 11}, 100, 2);
  work_alone({210, 10}, 100, 2);  // It is late for what the others did.
  work_alone({250, 10}, 100, 1);
  EXPECT_THAT(episodes_of(grid, {.tick_ns = 100'000'000}), ElementsAre(is({250, 10}, {11, 1})));
}

TEST(Stragglers, InTicksAStallMayBeSpreadOverRegions) {
  Grid grid = ticks_of(3, 0, 2000);
  for (size_t tick = 0; tick < grid.windows(); ++tick)
    std::ranges::copy(grid.line(tick, 1), grid.line(tick, 2).begin());
  slow_down(grid, {0, grid.windows()}, {0, 16}, {1, 1}, 0.6);
  slow_down(grid, {0, grid.windows()}, {0, 16}, {2, 1}, 0.4);
  const std::vector<Episode> found = episodes_of(grid, {.tick_ns = 100'000'000});
  ASSERT_EQ(found.size(), 1U);
  EXPECT_EQ(found[0].column, 1U);
  EXPECT_NEAR(found[0].excess_ns(), 2e9, 0.1e9);
}

TEST(Stragglers, WhereTheClockCutsAStallIsTheTimeThatOthersWaited) {
  const query::BlockOptions clock = {.tick_ns = 100'000'000};
  for (const double work_ms : {3, 70, 330}) {
    for (const double heavy_share : {0.0, 0.8}) {
      SCOPED_TRACE(::testing::Message() << work_ms << " ms, " << heavy_share);
      EXPECT_THAT(episodes_of(ticks_of(work_ms, heavy_share, 0), clock), IsEmpty());
      const std::vector<Episode> found = episodes_of(ticks_of(work_ms, heavy_share, 2000), clock);
      ASSERT_EQ(found.size(), 1U);
      EXPECT_THAT(found[0].ranks, ElementsAre(11));
      EXPECT_NEAR(found[0].excess_ns(), 2e9, 0.35e9);
    }
  }
}

}  // namespace
}  // namespace laggard::analysis
