#include "summary/summary.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/error.h"
#include "summary/stalls.h"
#include "support/summaries.h"

namespace laggard {
namespace {

using testing::summarize;

// Two windows of `window_steps`, a gap, and a window of one step. Region 1 is a wait.
BlockShape shape_for(uint32_t ranks, uint64_t window_steps) {
  BlockShape shape;
  shape.tiling = {.ranks = ranks, .tile_ranks = 64};
  shape.regions = {{"a"}, {"b", RegionKind::kWait}, {"c"}, {"d"}};
  shape.windows = {{100, window_steps}, {100 + window_steps, window_steps}, {150, 1}};
  return shape;
}

Grid random_steps(const BlockShape& shape, int64_t most_ns, uint64_t seed) {
  std::mt19937_64 random(seed);
  Grid grid(shape.saved_steps(), shape.regions.size(), {0, shape.tiling.ranks});
  for (size_t step = 0; step < grid.windows(); ++step) {
    for (size_t region = 0; region < grid.regions(); ++region) {
      for (int64_t& ns : grid.line(step, region)) {
        ns = std::uniform_int_distribution<int64_t>(0, most_ns)(random);
      }
    }
  }
  return grid;
}

Tally sorted_tally(std::span<const int64_t> line) {
  Tally tally;
  std::vector<RankValue> all;
  for (uint32_t rank = 0; rank < line.size(); ++rank) {
    all.push_back({rank, line[rank]});
    tally.sum_ns += line[rank];
  }
  std::ranges::stable_sort(all, std::greater{}, &RankValue::ns);
  tally.listed = std::min<size_t>(all.size(), kSlowest);
  std::copy_n(all.begin(), tally.listed, tally.entries.begin());
  return tally;
}

Tallies sorted_tallies(const Grid& grid) {
  Tallies tallies(grid.windows(), grid.regions());
  for (size_t plane = 0; plane < grid.windows(); ++plane) {
    std::vector<int64_t> work(grid.ranks().count);
    for (size_t region = 0; region < grid.regions(); ++region) {
      tallies.at(plane, region) = sorted_tally(grid.line(plane, region));
      for (size_t rank = 0; rank < work.size(); ++rank) {
        if (region != 1) work[rank] += grid.line(plane, region)[rank];
      }
    }
    tallies.total_work(plane) = sorted_tally(work);
  }
  return tallies;
}

TEST(Summary, AgreesWithSortingAndSurvivesStorage) {
  for (const uint32_t ranks : {1, 7, 10, 11, 16, 65, 333}) {
    for (const int64_t most_ns : {int64_t{0}, int64_t{2}, int64_t{1'000'000}, kMaxStepNs}) {
      for (const uint64_t window_steps : {1, 8}) {
        SCOPED_TRACE(::testing::Message() << ranks << " " << most_ns << " " << window_steps);
        const BlockShape shape = shape_for(ranks, window_steps);
        const Grid steps = random_steps(shape, most_ns, ranks);
        Grid windows;
        laggard::testing::sum_into_windows(steps, shape, windows);
        const Summary summary = summarize(shape, steps);
        EXPECT_TRUE(summary.windows == sorted_tallies(windows));
        EXPECT_TRUE(summary.steps == (shape.widened() ? sorted_tallies(steps) : Tallies()));
        EXPECT_TRUE(decode_summary(shape, encode_summary(shape, summary)) == summary);
      }
    }
  }
}

TEST(Summary, CutBytesAreRefused) {
  const BlockShape shape = shape_for(100, 1);
  const Summary summary = summarize(shape, random_steps(shape, 1'000'000, 1));
  const std::string stored = encode_summary(shape, summary);
  for (size_t size = 0; size < stored.size(); ++size) {
    EXPECT_THROW(decode_summary(shape, stored.substr(0, size)), Error);
  }
  const std::string packed = pack_summary(summary);
  EXPECT_THROW(unpack_summary(shape, packed.substr(0, packed.size() - 1)), Error);
}

TEST(Summary, HoldsTheLargestSumsAndValues) {
  BlockShape shape;
  shape.tiling = {.ranks = 2100};
  shape.regions = {{"a"}, {"b"}};
  shape.windows = {{0, kBlockSteps}};
  Grid steps(kBlockSteps, 2, {0, shape.tiling.ranks});
  for (size_t step = 0; step < kBlockSteps; ++step) {
    for (size_t region = 0; region < 2; ++region)
      std::ranges::fill(steps.line(step, region), kMaxStepNs - 1);
  }
  steps.line(5, 1)[2000] = kMaxStepNs;
  for (const bool step_lists : {true, false}) {
    shape.step_lists = step_lists;
    const Summary summary = summarize(shape, steps);
    EXPECT_EQ(summary.windows.total_work(0).entries[0].rank, 2000U);
    EXPECT_TRUE(summary.windows.at(0, 0).sum_ns == __int128{kMaxStepNs - 1} * 64 * 2100);
    EXPECT_TRUE(decode_summary(shape, encode_summary(shape, summary)) == summary);
  }
}

// In integers alone, so that it is the same on every platform: lasting loads, a regrid, delays, a
// coarse timer, a region that runs every third step, and stalls inside and outside the lists.
std::pair<BlockShape, Summary> golden_block(uint32_t ranks, uint64_t window_steps) {
  BlockShape shape = shape_for(ranks, 1);
  shape.codec_version = 1;
  shape.windows.clear();
  for (uint64_t step = 0; step < 48; step += window_steps)
    shape.windows.push_back({step, window_steps});
  std::mt19937_64 random(7);
  Grid steps(48, 4, {0, ranks});
  std::vector<int64_t> loads(ranks);
  for (size_t step = 0; step < 48; ++step) {
    if (step % 30 == 0) std::ranges::generate(loads, [&] { return 1000 + random() % 400; });
    for (uint32_t rank = 0; rank < ranks; ++rank) {
      const int64_t ns = loads[rank] * 20'000 + static_cast<int64_t>(random() % 100'000);
      steps.line(step, 0)[rank] = ns + (random() % 500 == 0 ? 9'000'000 : 0);
      steps.line(step, 1)[rank] = 40'000'000 + static_cast<int64_t>(step % 7) * 900'000 - ns;
      steps.line(step, 2)[rank] = ns / 3'000'000 * 1'000'000;
      steps.line(step, 3)[rank] = step % 3 == 0 ? ns / 7 : 0;
    }
  }
  Summary summary = summarize(shape, steps);
  const RankValue top = (window_steps > 1 ? summary.steps : summary.windows).at(9, 2).entries[1];
  summary.stalls = {{3, 0, 0, 5'000'001, 1 << 20, 0},
                    {3, 1, 0, 5'000'002, 1 << 21, 1 << 22},
                    {9, top.rank, 2, top.ns, 100, 0}};
  summary.stalls_dropped = false;
  return {shape, summary};
}

uint64_t fnv1a(std::string_view bytes) {
  uint64_t hash = 0xCBF29CE484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001B3;
  return hash;
}

// Traces must open forever. If this fails, the stored form has changed.
TEST(Summary, StoredFormIsFrozen) {
  const auto checksum_of = [](uint32_t ranks, uint64_t window_steps) {
    const auto [shape, summary] = golden_block(ranks, window_steps);
    const std::string stored = encode_summary(shape, summary);
    EXPECT_TRUE(decode_summary(shape, stored) == summary);
    return fnv1a(stored);
  };
  EXPECT_EQ(checksum_of(3000, 1), 6811788550873616018U);
  EXPECT_EQ(checksum_of(16, 4), 4882051168910505086U);
  EXPECT_EQ(checksum_of(5, 1), 10948090667328136295U);
}

TEST(Summary, VersionTwoKeepsARanksRegionsApartAndSaysWhatItDropped) {
  auto [shape, summary] = golden_block(16, 1);
  shape.codec_version = 2;
  summary.stalls.insert(summary.stalls.begin() + 1, {3, 0, 2, 7'000'000, 1 << 20, 0});
  summary.stalls_dropped = true;
  EXPECT_TRUE(decode_summary(shape, encode_summary(shape, summary)) == summary);
  EXPECT_TRUE(unpack_summary(shape, pack_summary(summary)) == summary);
}

TEST(Summary, CoarseTimersCostLess) {
  const BlockShape shape = shape_for(100, 1);
  const Grid ticks = random_steps(shape, 1000, 1);
  Grid ns = ticks;
  testing::slow_down(ns, {0, 3}, {0, 100}, {0, 4}, 1e6);
  const auto bytes_of_lists = [&](const Grid& grid) {
    Summary summary = summarize(shape, grid);
    summary.stalls.clear();
    return encode_summary(shape, summary).size();
  };
  EXPECT_LE(bytes_of_lists(ns), bytes_of_lists(ticks) + 8);
}

TEST(Summary, ListsCostAsLittleIfOnlyTheLongerTimesAreRounded) {
  const BlockShape shape = shape_for(100, 1);
  Grid ns = random_steps(shape, 1'000'000'000, 1);
  const auto bytes = [&] {
    Summary summary = summarize(shape, ns);
    summary.stalls.clear();
    const std::string stored = encode_summary(shape, summary);
    EXPECT_TRUE(decode_summary(shape, stored) == summary);
    return stored.size();
  };
  const size_t exact_bytes = bytes();
  for (size_t line = 0; line < ns.windows() * ns.regions(); ++line) {
    for (int64_t& value : ns.line(line / ns.regions(), line % ns.regions()))
      value -= value < 100'000'000 ? 0 : value % 10'000;
  }
  // Each of the regions' 120 listed values has 13 bits less.
  EXPECT_LE(bytes(), exact_bytes - 160);
}

void expect_sound(const BlockShape& shape, const Summary& summary) {
  for (size_t plane = 0; plane < summary.windows.planes(); ++plane) {
    for (size_t column = 0; column <= shape.regions.size(); ++column) {
      const auto list = summary.windows.at(plane, column).slowest();
      ASSERT_TRUE(std::ranges::is_sorted(list, slower) && list.back().ns >= 0);
      for (const RankValue& entry : list) {
        ASSERT_LT(entry.rank, shape.tiling.ranks);
        ASSERT_EQ(std::ranges::count(list, entry.rank, &RankValue::rank), 1);
      }
    }
  }
  for (const Stall& stall : summary.stalls) {
    ASSERT_TRUE(stall.rank < shape.tiling.ranks && stall.region < shape.regions.size());
  }
}

TEST(Summary, DamagedBytesThrowOrGiveASoundSummary) {
  std::mt19937_64 random(1);
  for (const uint32_t ranks : {5, 16, 300}) {
    const auto [shape, summary] = golden_block(ranks, ranks == 16 ? 4 : 1);
    const std::string stored = encode_summary(shape, summary);
    int refused = 0;
    for (int attempt = 0; attempt < 1000; ++attempt) {
      std::string bytes = stored;
      bytes[random() % bytes.size()] ^= static_cast<char>(1 + random() % 255);
      try {
        expect_sound(shape, decode_summary(shape, bytes));
      } catch (const Error&) {
        ++refused;
      }
    }
    EXPECT_GT(refused, 100);
  }
}

TEST(Summary, EstimatesKeepSevenBits) {
  for (int64_t ns = 0; ns < kMaxStepNs; ns += 1 + ns / 37) {
    const int64_t kept = estimate_of(estimate_code(ns));
    EXPECT_LE(std::abs(kept - ns), ns / 128);
    EXPECT_EQ(estimate_code(kept), estimate_code(ns));
  }
}

}  // namespace
}  // namespace laggard
