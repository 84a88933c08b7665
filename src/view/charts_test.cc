// Sets pictures and timelines against the same figures worked out from the raw values.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>

#include "support/trace_builder.h"
#include "view/picture.h"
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
constexpr Columns kEveryStep{0, kSteps, 1};
constexpr Lanes kEveryRank{.rows = kTiling.ranks};
constexpr double kRoundingNs = 100;  // Cells are floats.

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

  // For each cell, or -1 if it holds no value.
  std::vector<double> true_worst(Series series, Columns columns, Lanes lanes) const {
    std::vector<double> worst(size_t{columns.count} * lanes.rows, -1);
    for (uint64_t step = 0; step < kSteps; ++step) {
      if (kGap.contains(step) || !columns.steps().contains(step)) continue;
      for (uint32_t rank = 0; rank < kTiling.ranks; ++rank) {
        const uint32_t lane = lanes.by_host ? rank / kRanksPerHost : rank;
        if (!RankRange{lanes.first, lanes.rows * lanes.lanes_each}.contains(lane)) continue;
        double& cell = worst[(step - columns.first_step) / columns.steps_each * lanes.rows +
                             (lane - lanes.first) / lanes.lanes_each];
        cell = std::max(cell, value(series, step, rank));
      }
    }
    return worst;
  }

  Picture paint(const query::Trace& trace, Series series, Columns columns, Lanes lanes,
                Source source, Measure measure = Measure::kTime) {
    return paint_picture(trace, library_, series, columns, Rows(trace, lanes), measure, source);
  }

  // Strip by strip, as the page does.
  Picture decode(const query::Trace& trace, Series series, Columns columns, Lanes lanes) {
    Picture whole;
    while (columns.count > 0) {
      const Picture strip = paint(trace, series, columns, lanes, Source::kTiles);
      whole.cells.insert(whole.cells.end(), strip.cells.begin(), strip.cells.end());
      whole.error_ns = std::max(whole.error_ns, strip.error_ns);
      whole.problem += strip.problem;
      columns.first_step += strip.columns * columns.steps_each;
      columns.count -= strip.columns;
    }
    return whole;
  }

  void expect_worst_values(const query::Trace& trace, Series series, Columns columns, Lanes lanes) {
    const Picture picture = decode(trace, series, columns, lanes);
    const std::vector<double> worst = true_worst(series, columns, lanes);
    ASSERT_EQ(picture.cells.size(), worst.size());
    for (size_t i = 0; i < worst.size(); ++i) {
      const Cell& cell = picture.cells[i];
      ASSERT_EQ(cell.basis == Basis::kNone, worst[i] < 0) << "cell " << i;
      if (worst[i] < 0) continue;
      ASSERT_NEAR(cell.ns, worst[i], picture.error_ns + kRoundingNs) << "cell " << i;
      const uint64_t step = columns.steps_of(i / lanes.rows).first + cell.step;
      const double error_ns = cell.basis == Basis::kExact ? 0 : picture.error_ns;
      ASSERT_NEAR(cell.ns, value(series, step, cell.rank), error_ns + kRoundingNs) << "cell " << i;
    }
  }

  const Grid values_ = make_values();
  Library library_{Library::OnError::kSkipBlock};
};

TEST_F(Charts, DecodedCellsHoldTheirWorstValueAndNameItsSource) {
  const query::Trace trace = build().open();
  for (const Series series : {kTotalWork, Series(kIce), Series(2)}) {
    expect_worst_values(trace, series, kEveryStep, kEveryRank);
    expect_worst_values(trace, series, {3, 30, 7}, {.first = 100, .rows = 25, .lanes_each = 9});
    expect_worst_values(trace, series, {60, 8, 4}, {.by_host = true, .first = 3, .rows = 8});
    expect_worst_values(trace, series, {0, 1, 1000}, {.rows = 1, .lanes_each = 1000});
  }
}

TEST_F(Charts, ASketchHasEachColumnsTrueMaximumAndNothingAboveIt) {
  const Columns columns{0, 50, 3};
  const Lanes lanes{.rows = 30, .lanes_each = 10};
  const Picture sketch = paint(build().open(), kTotalWork, columns, lanes, Source::kSketch);
  const std::vector<double> worst = true_worst(kTotalWork, columns, {.rows = 1, .lanes_each = 300});
  EXPECT_EQ(sketch.undecoded, 3 * kTiling.tiles());
  for (size_t column = 0; column < columns.count; ++column) {
    const auto cells = std::span(sketch.cells).subspan(column * lanes.rows, lanes.rows);
    for (const Cell& cell : cells) EXPECT_EQ(cell.basis == Basis::kNone, worst[column] < 0);
    if (worst[column] < 0) continue;
    EXPECT_NEAR(std::ranges::max(cells, {}, &Cell::ns).ns, worst[column], kRoundingNs);
  }
}

TEST_F(Charts, AStallOnALightRankShowsFromAfar) {
  const query::Trace trace = build().open();
  const Columns all_steps{0, 1, kSteps};
  const Lanes all_ranks{.rows = 1, .lanes_each = kTiling.ranks};
  const Picture sketch = paint(trace, kTotalWork, all_steps, all_ranks, Source::kSketch);
  ASSERT_FALSE(sketch.stalls.empty());
  EXPECT_EQ(sketch.stalls[0].step, kStallStep);
  EXPECT_EQ(sketch.stalls[0].rank, kStallRank);
  EXPECT_EQ(sketch.stalls[0].region, kIce);

  const Cell cell =
      paint(trace, kIce, all_steps, all_ranks, Source::kAuto, Measure::kStalls).cells[0];
  EXPECT_EQ(cell.step, kStallStep);
  EXPECT_EQ(cell.rank, kStallRank);
  EXPECT_NEAR(cell.ns, 7e7, 1e7);
}

TEST_F(Charts, OverTheMeanTakesEachStepsMeanOffEveryCell) {
  const Columns columns{kStallStep - 1, 3, 1};
  const Picture picture =
      paint(build().open(), kIce, columns, kEveryRank, Source::kTiles, Measure::kOverMean);
  ASSERT_EQ(picture.cells.size(), columns.count * kTiling.ranks);
  for (size_t i = 0; i < picture.cells.size(); ++i) {
    const std::span<const int64_t> line =
        values_.line(columns.first_step + i / kTiling.ranks, kIce);
    const double mean = std::accumulate(line.begin(), line.end(), 0.0) / line.size();
    const double error_ns = picture.cells[i].basis == Basis::kExact ? 0 : picture.error_ns;
    ASSERT_NEAR(picture.cells[i].ns, line[i % kTiling.ranks] - mean, error_ns + kRoundingNs);
  }
}

TEST_F(Charts, ACellWhollyUnderTheMeanIsNotBlank) {
  const Lanes light_rank{.first = kStallRank, .rows = 1};
  const Cell cell =
      paint(build().open(), kIce, {0, 1, 10}, light_rank, Source::kTiles, Measure::kOverMean)
          .cells[0];
  EXPECT_EQ(cell.basis, Basis::kBounded);
  EXPECT_LT(cell.ns, 0);
}

TEST_F(Charts, AWidenedWindowShowsItsMeanStepUnderTheExactSteps) {
  const Picture picture = decode(build({.window_steps = 4}).open(), kIce, {0, 4, 1}, kEveryRank);
  size_t exact_steps = 0;
  for (size_t i = 0; i < picture.cells.size(); ++i) {
    const Cell& cell = picture.cells[i];
    if (cell.averaged) {
      double sum = 0;
      for (uint64_t step = 0; step < 4; ++step) sum += value(kIce, step, cell.rank);
      EXPECT_NEAR(cell.ns, sum / 4, picture.error_ns + kRoundingNs);
    } else {
      EXPECT_NEAR(cell.ns, value(kIce, i / kTiling.ranks, cell.rank), kRoundingNs);
      ++exact_steps;
    }
  }
  EXPECT_GE(exact_steps, 4 * kSlowest);
}

TEST_F(Charts, TheTimelineIsExactAndCountsGaps) {
  const query::Trace trace = build({.window_steps = 2}).open();
  const Columns columns{65, 20, 5};
  const Timeline timeline = make_timeline(trace, library_, kIce, columns);
  double total_ns = 0;
  for (size_t i = 0; i < columns.count; ++i) {
    TimelineColumn expected;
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
    EXPECT_EQ(timeline.columns[i].saved_steps, expected.saved_steps);
    EXPECT_EQ(timeline.columns[i].gap_steps, expected.gap_steps);
    EXPECT_NEAR(timeline.columns[i].worst_imbalance_ns, expected.worst_imbalance_ns, 1);
  }
  EXPECT_NEAR(timeline.imbalance_ns[1 + kIce], total_ns, total_ns * 1e-6);
  EXPECT_EQ(timeline.columns[0].first_ms, 65'000);
  EXPECT_EQ(timeline.columns[0].last_ms, 69'000);
  EXPECT_EQ(timeline.columns[0].widened_steps, 5);
  EXPECT_TRUE(timeline.exact);
}

TEST_F(Charts, ALiveRunGrowsIntoTheSameLibrary) {
  query::TraceBuilder builder(kTiling, kRanksPerHost);
  query::Trace trace = builder.add_steps(regions(), values_).open();
  const Columns columns{0, 2, kSteps};
  EXPECT_EQ(make_timeline(trace, library_, kTotalWork, columns).columns[1].saved_steps, 0);

  builder.add_steps({{"late"}, {"ice"}, {"halo", RegionKind::kWait}}, values_);
  trace.refresh();
  const Timeline timeline = make_timeline(trace, library_, kTotalWork, columns);
  EXPECT_EQ(timeline.columns[1].saved_steps, kSteps);
  EXPECT_NEAR(timeline.imbalance_ns[4], timeline.imbalance_ns[1], 1);
  const Picture late = paint(trace, 3, columns, {.rows = 1, .lanes_each = 300}, Source::kSketch);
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
  EXPECT_EQ(picture.cells[kStallRank].basis, Basis::kBounded);
  EXPECT_EQ(std::ranges::count(std::span(picture.cells).first(128), Basis::kBounded,
                               [](Cell cell) { return cell.basis; }),
            0);
}

}  // namespace
}  // namespace laggard::view
