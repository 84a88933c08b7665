#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include "query/block_reader.h"
#include "query/endings.h"
#include "query/verify.h"
#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using ::testing::ElementsAre;
using testing::uneven_grid;
using testing::work_regions;

constexpr Tiling kTiling = {.ranks = 150, .tile_ranks = 32, .fan_in = 2};
constexpr size_t kSteps = 70;

// The first count changes at regrids and dwarfs every time. The second is small and never rests.
int64_t count_at(uint64_t step, size_t count, uint32_t rank) {
  const uint64_t mixed = (rank + 1) * (count == 0 ? step / 20 + 3 : step + 5) * 2'654'435'761U;
  return static_cast<int64_t>(count == 0 ? 1'000'000'000'000 + mixed % 999'999'999'989
                                         : mixed % 37);
}

Grid counts() {
  Grid grid(kSteps, 2, {0, kTiling.ranks});
  for (size_t step = 0; step < kSteps; ++step) {
    for (uint32_t rank = 0; rank < kTiling.ranks; ++rank) {
      for (const size_t count : {0, 1}) grid.line(step, count)[rank] = count_at(step, count, rank);
    }
  }
  return grid;
}

void check_window(const Trace& trace, const Window& window, size_t count) {
  const BlockReader reader(trace, window.block);
  Tally truth;
  for (uint32_t tile = 0; tile < kTiling.tiles(); ++tile) {
    const Grid decoded = reader.decode_counts(tile);
    for (uint32_t i = 0; i < decoded.ranks().count; ++i) {
      RankValue value = {decoded.ranks().first + i};
      for (uint64_t step = window.steps.first; step < window.steps.end(); ++step)
        value.ns += count_at(step, count, value.rank);
      truth.sum_ns += value.ns;
      truth.enlist(value);
      ASSERT_LE(std::abs(decoded.line(window.plane, count)[i] - value.ns),
                reader.count_tolerance(window.plane, count));
    }
  }
  EXPECT_EQ(reader.count_tally(reader.summary().counts.windows, window.plane, count), truth);
  EXPECT_LE(reader.count_tolerance(window.plane, count), truth.max_ns() / 50);
}

TEST(Counts, KeepTheirOwnBoundsAndExactTalliesOnEveryRung) {
  const Grid times = uneven_grid(kSteps, 2, kTiling.ranks);
  for (BlockOptions options : {BlockOptions{},
                               {.window_steps = 4, .work_steps = true},
                               {.window_steps = 128, .step_lists = false}}) {
    options.count_names = {"cells", "splits"};
    options.counts = counts();
    const Trace trace =
        TraceBuilder(kTiling).add_steps(work_regions({"a", "b"}), times, options).end().open();
    EXPECT_THAT(trace.counts(), ElementsAre("cells", "splits"));
    EXPECT_THAT(find_damage(trace, Thoroughness::kDecode), ElementsAre());
    for (const Window& window : trace.windows()) {
      for (const size_t count : {0, 1}) check_window(trace, window, count);
    }
  }
}

TEST(Counts, AreInNoWindowsMaximumAndAreZeroInABlockThatLacksThem) {
  const Grid times = uneven_grid(kSteps, 2, kTiling.ranks);
  TraceBuilder builder(kTiling);
  builder.add_steps(work_regions({"a", "b"}), times);
  builder.add_steps(work_regions({"a", "b"}), times,
                    {.count_names = {"a", "splits"}, .counts = counts()});
  const Trace trace = builder.end().open();
  const BlockReader without(trace, 0), with(trace, 2);
  EXPECT_EQ(trace.regions().size(), 2);
  EXPECT_EQ(with.summary().windows, without.summary().windows);
  EXPECT_EQ(with.tolerance_ns(0, 0), without.tolerance_ns(0, 0));
  EXPECT_EQ(without.decode_counts(1), Grid(kBlockSteps, 2, kTiling.ranks_of({0, 1})));
  EXPECT_EQ(without.count_tally(without.summary().counts.windows, 0, 1).max_ns(), 0);
}

TEST(TailCounts, ThatWereLeftOutReadAsUnknown) {
  const Endings endings{.tail_counts = std::vector<Tail>(1)};
  EXPECT_EQ(tails_text(endings), "the budget had no room for some of its counts");
  EXPECT_EQ(describe_tail_counts(endings.tail_counts).dump(),
            R"([{"count":null,"sum":null,"ranks":[],"numbers":[]}])");
}

}  // namespace
}  // namespace laggard::query
