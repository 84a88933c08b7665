// Sets pictures, timelines, profiles and orders against figures worked out from the raw values.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>

#include "analysis/stalls/stragglers.h"
#include "support/grids.h"
#include "support/trace_builder.h"
#include "view/order.h"
#include "view/picture.h"
#include "view/profile.h"
#include "view/timeline.h"

namespace laggard::view {
namespace {

constexpr Tiling kTiling{.ranks = 300, .tile_ranks = 128, .fan_in = 2};
constexpr uint32_t kRanksPerHost = 32;
constexpr uint32_t kSteps = 150;
constexpr StepRange kGap{70, 9};
constexpr size_t kIce = 1;
constexpr uint64_t kStallStep = 101;
constexpr uint32_t kStallRank = 128;
const StepBins kEveryStep{0, kSteps, 1};
constexpr LaneGrid kEveryRank{.count = kTiling.ranks};
constexpr double kToleranceNs = 8e6;  // Of a single step.
constexpr double kRoundingNs = 100;   // Cells are floats.

std::vector<Region> regions() { return {{"dynamics"}, {"ice"}, {"halo", RegionKind::kWait}}; }

// Uneven loads. One light rank stalls once, and even then is far from the ten slowest.
Grid make_values() {
  std::mt19937 random(7);
  std::uniform_real_distribution<double> load(0.5, 4);
  std::normal_distribution<double> noise(1, 0.015);
  Grid values(kSteps, regions().size(), {0, kTiling.ranks});
  for (uint32_t rank = 0; rank < kTiling.ranks; ++rank) {
    const double own = rank == kStallRank ? 0.7 : load(random);
    for (size_t step = 0; step < kSteps; ++step) {
      values.line(step, 0)[rank] = static_cast<int64_t>(1e8 * own * noise(random));
      values.line(step, kIce)[rank] = static_cast<int64_t>(5e7 * own * noise(random));
      values.line(step, 2)[rank] = static_cast<int64_t>(1e8 * (4.1 - own) * noise(random));
    }
  }
  values.line(kStallStep, kIce)[kStallRank] *= 3;
  return values;
}

class Charts : public testing::Test {
 protected:
  query::TraceBuilder build(query::BlockOptions options = {}) const {
    options.gaps = {kGap};
    query::TraceBuilder builder(kTiling, kRanksPerHost);
    builder.add_steps(regions(), values_, options).end();
    return builder;
  }

  double value(Series series, uint64_t step, uint32_t rank) const {
    if (series) return values_.line(step, *series)[rank];
    return values_.line(step, 0)[rank] + values_.line(step, kIce)[rank];
  }

  double sum(Series series, StepRange steps, uint32_t rank) const {
    double ns = 0;
    for (uint64_t step = steps.first; step < steps.end(); ++step) ns += value(series, step, rank);
    return ns;
  }

  // For each cell, or -1 if it holds no value.
  std::vector<double> true_worst(Series series, const StepBins& columns, LaneGrid lanes) const {
    std::vector<double> worst(size_t{columns.count()} * lanes.count, -1);
    for (uint64_t step = 0; step < kSteps; ++step) {
      if (kGap.contains(step) || !columns.steps().contains(step)) continue;
      for (uint32_t rank = 0; rank < kTiling.ranks; ++rank) {
        const uint32_t lane = by_host_ ? rank / kRanksPerHost : rank;
        if (!RankRange{lanes.first_lane, lanes.count * lanes.lanes_each}.contains(lane)) continue;
        if (!lanes.in_view.contains(lane)) continue;
        double& cell = worst[columns.bins_before(step) * lanes.count +
                             (lane - lanes.first_lane) / lanes.lanes_each];
        cell = std::max(cell, value(series, step, rank));
      }
    }
    return worst;
  }

  Picture paint(const query::Trace& trace, Series series, const StepBins& columns, LaneGrid lanes,
                std::optional<Backdrop> source, Measure measure = Measure::kTime) {
    std::vector<uint32_t> lane_of_rank = trace.hosts().of_rank;
    if (!by_host_) std::iota(lane_of_rank.begin(), lane_of_rank.end(), 0);
    return paint_picture(trace, library_, {series, measure, kAllRanks, stalls_}, columns,
                         LaneBins(kTiling, lane_of_rank, lanes), source);
  }

  // Strip by strip, as the page does.
  Picture decode(const query::Trace& trace, Series series, const StepBins& columns,
                 LaneGrid lanes) {
    Picture whole;
    while (whole.step_bins < columns.count()) {
      const StepRange next = columns.whole(whole.step_bins);
      const StepBins rest(next.first, columns.count() - whole.step_bins, next.count,
                          columns.steps());
      const Picture strip = paint(trace, series, rest, lanes, Backdrop::kTiles);
      whole.cells.insert(whole.cells.end(), strip.cells.begin(), strip.cells.end());
      whole.errors_ns.insert(whole.errors_ns.end(), strip.errors_ns.begin(), strip.errors_ns.end());
      whole.problem += strip.problem;
      whole.step_bins += strip.step_bins;
    }
    return whole;
  }

  void expect_worst_values(const query::Trace& trace, Series series, const StepBins& columns,
                           LaneGrid lanes) {
    const Picture picture = decode(trace, series, columns, lanes);
    const std::vector<double> worst = true_worst(series, columns, lanes);
    ASSERT_EQ(picture.cells.size(), worst.size());
    for (size_t i = 0; i < worst.size(); ++i) {
      const Cell& cell = picture.cells[i];
      ASSERT_EQ(cell.basis == Evidence::kNone, worst[i] < 0) << "cell " << i;
      if (worst[i] < 0) continue;
      ASSERT_NEAR(cell.ns, worst[i], picture.errors_ns[i / lanes.count] + kRoundingNs)
          << "cell " << i;
      const uint64_t step = columns.whole(i / lanes.count).first + cell.step;
      const double error_ns =
          cell.basis == Evidence::kExact ? 0 : picture.errors_ns[i / lanes.count];
      ASSERT_NEAR(cell.ns, value(series, step, cell.rank), error_ns + kRoundingNs) << "cell " << i;
    }
  }

  const Grid values_ = make_values();
  Library library_{kTiling.ranks};
  std::vector<analysis::Spell> stalls_;
  bool by_host_ = false;
};

TEST_F(Charts, DecodedCellsHoldTheirWorstValueAndNameItsSource) {
  const query::Trace trace = build().open();
  for (const Series series : {kTotalWork, Series(kIce), Series(2)}) {
    expect_worst_values(trace, series, kEveryStep, kEveryRank);
    expect_worst_values(trace, series, {3, 30, 7},
                        {.first_lane = 100, .count = 25, .lanes_each = 9});
    expect_worst_values(trace, series, {0, 4, 40, {31, 93}},
                        {.count = 6, .lanes_each = 50, .in_view = {43, 190}});
    by_host_ = true;
    expect_worst_values(trace, series, {60, 8, 4}, {.first_lane = 3, .count = 8});
    by_host_ = false;
    expect_worst_values(trace, series, {0, 1, 1000}, {.count = 1, .lanes_each = 1000});
  }
}

TEST_F(Charts, ASketchHasEachBinsTrueMaximumAndNothingAboveIt) {
  const StepBins columns{0, 50, 3};
  const LaneGrid lanes{.count = 30, .lanes_each = 10};
  const Picture sketch = paint(build().open(), kTotalWork, columns, lanes, Backdrop::kSketch);
  const std::vector<double> worst =
      true_worst(kTotalWork, columns, {.count = 1, .lanes_each = 300});
  EXPECT_EQ(sketch.undecoded, 3 * kTiling.tiles());
  for (size_t column = 0; column < columns.count(); ++column) {
    const auto cells = std::span(sketch.cells).subspan(column * lanes.count, lanes.count);
    for (const Cell& cell : cells) EXPECT_EQ(cell.basis == Evidence::kNone, worst[column] < 0);
    if (worst[column] < 0) continue;
    EXPECT_NEAR(std::ranges::max(cells, {}, &Cell::ns).ns, worst[column], kRoundingNs);
  }
}

TEST_F(Charts, AStallOnALightRankShowsFromAfar) {
  const query::Trace trace = build().open();
  const StepBins all_steps{0, 1, kSteps};
  const LaneGrid all_ranks{.count = 1, .lanes_each = kTiling.ranks};
  stalls_ = analysis::find_stragglers(trace, query::Selection::all(trace)).spells;
  const Picture sketch = paint(trace, kTotalWork, all_steps, all_ranks, Backdrop::kSketch);
  ASSERT_EQ(sketch.stalls.size(), 1);
  EXPECT_EQ(sketch.stalls[0].steps, (StepRange{kStallStep, 1}));
  EXPECT_EQ(sketch.stalls[0].rank, kStallRank);
  EXPECT_EQ(sketch.stalls[0].column, kIce);

  const Cell cell =
      paint(trace, kIce, all_steps, all_ranks, std::nullopt, Measure::kStalls).cells[0];
  EXPECT_EQ(cell.step, kStallStep);
  EXPECT_EQ(cell.rank, kStallRank);
  EXPECT_NEAR(cell.ns, 7e7, 1e7);
}

TEST_F(Charts, OverTheMeanTakesEachStepsMeanOffEveryCell) {
  const StepBins columns{kStallStep - 1, 3, 1};
  const Picture picture =
      paint(build().open(), kIce, columns, kEveryRank, Backdrop::kTiles, Measure::kOverMean);
  ASSERT_EQ(picture.cells.size(), columns.count() * kTiling.ranks);
  for (size_t i = 0; i < picture.cells.size(); ++i) {
    const std::span<const int64_t> line =
        values_.line(columns.steps().first + i / kTiling.ranks, kIce);
    const double mean = std::accumulate(line.begin(), line.end(), 0.0) / line.size();
    const double error_ns =
        picture.cells[i].basis == Evidence::kExact ? 0 : picture.errors_ns[i / kTiling.ranks];
    ASSERT_NEAR(picture.cells[i].ns, line[i % kTiling.ranks] - mean, error_ns + kRoundingNs);
  }
}

TEST_F(Charts, ACellWhollyUnderTheMeanIsNotBlank) {
  const LaneGrid light_rank{.first_lane = kStallRank, .count = 1};
  const Cell cell =
      paint(build().open(), kIce, {0, 1, 10}, light_rank, Backdrop::kTiles, Measure::kOverMean)
          .cells[0];
  EXPECT_EQ(cell.basis, Evidence::kBounded);
  EXPECT_LT(cell.ns, 0);
}

TEST_F(Charts, AWidenedWindowIsSharedOutUnderTheExactSteps) {
  const Picture picture = decode(build({.window_steps = 4}).open(), kIce, {0, 4, 1}, kEveryRank);
  size_t exact_steps = 0;
  for (size_t i = 0; i < picture.cells.size(); ++i) {
    const Cell& cell = picture.cells[i];
    const double ns = value(kIce, i / kTiling.ranks, cell.rank);
    EXPECT_NE(cell.shared != 0, cell.basis == Evidence::kExact);
    EXPECT_NEAR(cell.ns, ns, cell.shared ? 2 * kToleranceNs : kRoundingNs);
    exact_steps += cell.basis == Evidence::kExact ? 1 : 0;
  }
  EXPECT_GE(exact_steps, 4 * kSlowest);
}

TEST_F(Charts, LevelsShowEveryRankAndKeepTheStall) {
  const Picture picture = paint(build().open(), kIce, {64, 1, 64}, kEveryRank, Backdrop::kLevels);
  for (uint32_t rank = 0; rank < kTiling.ranks; ++rank) {
    const Cell& cell = picture.cells[rank];
    EXPECT_EQ(cell.rank, rank);
    EXPECT_NEAR(cell.ns, value(kIce, 64 + cell.step, rank),
                cell.level ? 2 * kToleranceNs : kRoundingNs);
  }
  EXPECT_EQ(64 + picture.cells[kStallRank].step, kStallStep);
}

TEST_F(Charts, TotalsAreOfTheStepsInViewAndABinsMeanIsItsMean) {
  constexpr StepRange kInView{3, 60};
  const BinnedTimeline timeline =
      make_timeline(build().open(), library_, kIce, {0, 1, 100, kInView});
  double mean_ns = 0;
  for (uint32_t rank = 0; rank < kTiling.ranks; ++rank)
    mean_ns += sum(kIce, kInView, rank) / kTiling.ranks;
  EXPECT_EQ(timeline.steps, kInView);
  EXPECT_NEAR(timeline.totals[1 + kIce].mean_ns, mean_ns, 1);
  EXPECT_NEAR(timeline.bins[0].mean_ns, mean_ns / kInView.count, 1);
}

TEST_F(Charts, AWindowThatCannotBeSplitIsCountedWholeAndSaidSo) {
  const query::Trace trace = build({.window_steps = 8, .step_lists = false}).open();
  const BinnedTimeline timeline = make_timeline(trace, library_, kIce, {10, 10, 1});
  EXPECT_EQ(timeline.steps, (StepRange{8, 16}));
  EXPECT_FALSE(timeline.exact);
}

TEST_F(Charts, AProfileIsWithinItsBoundsAndItsPeersAreItsGroup) {
  query::TraceBuilder builder(kTiling, kRanksPerHost);
  builder.set_groups({{"ocean", {{0, 200}}}, {"ice", {{200, 100}}}}).add_steps(regions(), values_);
  constexpr StepRange kInView{30, 100};
  const Profile profile = Profiles(library_).sum(builder.open(), {{250, 2}}, kInView);
  EXPECT_FALSE(profile.estimated);
  double peers_ns = 0;
  for (uint32_t rank = 200; rank < 300; ++rank)
    peers_ns += rank / 2 == 125 ? 0 : sum(kIce, kInView, rank) / 98;
  const RegionShare& share = profile.regions[kIce];
  EXPECT_NEAR(share.ns, (sum(kIce, kInView, 250) + sum(kIce, kInView, 251)) / 2, share.error_ns);
  EXPECT_NEAR(share.peers_ns, peers_ns, 0.01 * peers_ns);
}

TEST_F(Charts, TheProfileOfAllRanksIsExact) {
  const Profile profile = Profiles(library_).sum(build().open(), {{0, kTiling.ranks}}, {3, 60});
  double mean_ns = 0;
  for (uint32_t rank = 0; rank < kTiling.ranks; ++rank)
    mean_ns += sum(kIce, {3, 60}, rank) / kTiling.ranks;
  EXPECT_NEAR(profile.regions[kIce].ns, mean_ns, 1);
  EXPECT_EQ(profile.regions[kIce].error_ns, 0);
}

TEST(FewRanks, HaveExactProfilesAcrossBlocksAndGaps) {
  const Grid values = query::testing::uneven_grid(200, 2, 4);
  query::TraceBuilder builder({.ranks = 4});
  builder.set_groups({{"ocean", {{0, 3}}}, {"ice", {{3, 1}}}})
      .add_steps(query::testing::work_regions({"a", "b"}), values, {.gaps = {{70, 5}}});
  Library library(4);
  const Profile profile = Profiles(library).sum(builder.open(), {{1, 1}}, {30, 165});
  std::array<double, 4> sums{};
  for (size_t step = 30; step < 195; step += step == 69 ? 6 : 1) {
    std::ranges::transform(sums, values.line(step, 1), sums.begin(), std::plus());
  }
  EXPECT_EQ(profile.saved_steps, 160);
  EXPECT_EQ(profile.regions[1].ns, sums[1]);
  EXPECT_EQ(profile.regions[1].peers_ns, (sums[0] + sums[2]) / 2);
  EXPECT_EQ(profile.regions[1].mean_ns, std::accumulate(sums.begin(), sums.end(), 0.0) / 4);
  EXPECT_EQ(profile.regions[1].error_ns, 0);
}

TEST_F(Charts, AGroupsFiguresAreOfItsOwnRanks) {
  constexpr RankRange kOwn{100, 100};
  for (const uint32_t window_steps : {1U, 2U}) {
    query::TraceBuilder builder(kTiling, kRanksPerHost);
    builder.set_groups({{"rest", {{0, 100}, {200, 100}}}, {"own", {kOwn}}})
        .add_steps(regions(), values_, {.window_steps = window_steps});
    Library library(kTiling.ranks);
    const BinnedTimeline timeline = make_timeline(builder.open(), library, kIce, {3, 100, 1}, 1);
    EXPECT_TRUE(timeline.decoded);
    for (const TimelineBin& bin : timeline.bins) {
      const auto own = values_.line(bin.first_step, kIce).subspan(kOwn.first, kOwn.count);
      EXPECT_NEAR(bin.mean_ns, std::accumulate(own.begin(), own.end(), 0.0) / kOwn.count, 2e6);
      EXPECT_NEAR(bin.slowest_ns, std::ranges::max(own), 1.5e7);
    }
  }
}

TEST(FewRanks, LeaveThoseThatFinishedOutOfTheMean) {
  Grid values(10, 1, {0, 4});
  for (size_t step = 0; step < 10; ++step) {
    std::ranges::fill(values.line(step, 0).first(step < 5 ? 4 : 3), 1000);
  }
  query::TraceBuilder builder({.ranks = 4});
  builder.depart({{{3, 1}}, 5}).add_steps(query::testing::work_regions({"a"}), values);
  Library library(4);
  const BinnedTimeline timeline = make_timeline(builder.open(), library, kTotalWork, {0, 10, 1});
  EXPECT_EQ(timeline.bins[7].mean_ns, 1000);
  EXPECT_EQ(timeline.totals[1].imbalance_ns(), 0);
}

TEST_F(Charts, SlownessPutsTheSlowestFirst) {
  constexpr StepRange kOver{0, kGap.first};
  const auto ordering = Orderings(library_).find(build().open(), Order::kSlowness, kIce, kOver);
  std::vector<double> by_lane(kTiling.ranks);
  for (uint32_t rank = 0; rank < kTiling.ranks; ++rank)
    by_lane[ordering->lane_of_rank[rank]] = sum(kIce, kOver, rank);
  EXPECT_GT(std::ranges::min(std::span(by_lane).first(100)),
            std::ranges::max(std::span(by_lane).last(100)));
}

TEST_F(Charts, NoBackdropGivesAnEndedRankAValueOrLowersItsEarlierOnes) {
  constexpr RankRange kEnded{100, 160};
  constexpr uint64_t kEnd = 20;
  constexpr double kNs = 1e8;
  Grid values(64, 1, {0, kTiling.ranks});
  for (size_t step = 0; step < values.windows(); ++step) {
    for (uint32_t rank = 0; rank < kTiling.ranks; ++rank)
      values.line(step, 0)[rank] = step >= kEnd && kEnded.contains(rank) ? 0 : kNs + rank * step;
  }
  query::TraceBuilder builder(kTiling);
  builder.depart({{kEnded}, kEnd}).add_steps(query::testing::work_regions({"a"}), values);
  for (const Backdrop source : {Backdrop::kSketch, Backdrop::kLevels, Backdrop::kTiles}) {
    const Picture picture =
        paint(builder.open(), kTotalWork, {0, 8, 8}, {.count = 100, .lanes_each = 3}, source);
    ASSERT_EQ(picture.cells.size(), 800);
    for (uint32_t i = 0; i < picture.cells.size(); ++i) {
      const Cell& cell = picture.cells[i];
      const bool ended = i / 100 * 8 >= kEnd && kEnded.within({i % 100 * 3, 3}).count == 3;
      ASSERT_EQ(cell.absent == 1, ended) << "cell " << i;
      ASSERT_EQ(cell.basis == Evidence::kNone, ended) << "cell " << i;
      ASSERT_NEAR(cell.ns, ended ? 0 : kNs, 0.1 * kNs) << "cell " << i;
    }
  }
}

TEST_F(Charts, TheTimelineIsExactAndCountsGaps) {
  const query::Trace trace = build({.window_steps = 2}).open();
  const StepBins columns{65, 20, 5};
  const BinnedTimeline timeline = make_timeline(trace, library_, kIce, columns);
  double total_ns = 0;
  for (size_t i = 0; i < columns.count(); ++i) {
    TimelineBin expected;
    columns.split({0, kSteps}, [&](size_t column, StepRange steps) {
      for (uint64_t step = steps.first; column == i && step < steps.end(); ++step) {
        ++(kGap.contains(step) ? expected.gap_steps : expected.saved_steps);
        if (kGap.contains(step)) continue;
        const std::span<const int64_t> line = values_.line(step, kIce);
        const double imbalance =
            std::ranges::max(line) - std::accumulate(line.begin(), line.end(), 0.0) / line.size();
        expected.worst_imbalance_ns = std::max(expected.worst_imbalance_ns, imbalance);
        total_ns += imbalance;
      }
    });
    EXPECT_EQ(timeline.bins[i].saved_steps, expected.saved_steps);
    EXPECT_EQ(timeline.bins[i].gap_steps, expected.gap_steps);
    EXPECT_NEAR(timeline.bins[i].worst_imbalance_ns, expected.worst_imbalance_ns, 1);
  }
  EXPECT_NEAR(timeline.totals[1 + kIce].imbalance_ns(), total_ns, total_ns * 1e-6);
  EXPECT_EQ(timeline.bins[0].first_ns, 65'000'000'000);
  EXPECT_EQ(timeline.bins[0].end_ns, 70'000'000'000);
  EXPECT_EQ(timeline.bins[0].widened_steps, 5);
  EXPECT_TRUE(timeline.exact);
}

TEST_F(Charts, ALiveRunGrowsIntoTheSameLibrary) {
  query::TraceBuilder builder(kTiling, kRanksPerHost);
  query::Trace trace = builder.add_steps(regions(), values_).open();
  const StepBins columns{0, 2, kSteps};
  EXPECT_EQ(make_timeline(trace, library_, kTotalWork, columns).bins[1].saved_steps, 0);

  builder.add_steps({{"late"}, {"ice"}, {"halo", RegionKind::kWait}}, values_);
  trace.refresh();
  const BinnedTimeline timeline = make_timeline(trace, library_, kTotalWork, columns);
  EXPECT_EQ(timeline.bins[1].saved_steps, kSteps);
  EXPECT_NEAR(timeline.totals[4].imbalance_ns(), timeline.totals[1].imbalance_ns(), 1);
  const Picture late = paint(trace, 3, columns, {.count = 1, .lanes_each = 300}, Backdrop::kSketch);
  EXPECT_EQ(late.cells[0].ns, 0);
  EXPECT_GT(late.cells[1].ns, 3e8);
}

TEST_F(Charts, ADamagedTileIsNamedAndTheRestIsShown) {
  const query::TraceBuilder builder = build();
  const query::Trace intact = builder.open();
  const query::Block::Section tile = intact.block(0).sections[1];
  std::string bytes = builder.bytes();
  bytes[bytes.find(intact.source()->read_body(intact.block(0).record, tile.offset, tile.bytes,
                                              tile.checksum))] ^= 1;
  const std::filesystem::path path = testing::TempDir() + "view-" + std::to_string(getpid());
  std::ofstream(path, std::ios::binary) << bytes;
  const Picture picture = decode(query::Trace::open_file(path), kIce, kEveryStep, kEveryRank);
  std::filesystem::remove(path);

  EXPECT_THAT(picture.problem, testing::HasSubstr("steps 0-63 of ranks 0-127"));
  EXPECT_EQ(picture.cells[kStallRank].basis, Evidence::kBounded);
  EXPECT_FALSE(picture.cells[kStallRank].damaged);
  EXPECT_TRUE(picture.cells[kStallRank - 1].damaged);
  EXPECT_EQ(std::ranges::count(std::span(picture.cells).first(128), Evidence::kBounded,
                               [](Cell cell) { return cell.basis; }),
            0);
}

}  // namespace
}  // namespace laggard::view
