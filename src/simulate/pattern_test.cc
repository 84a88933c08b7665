#include "simulate/pattern.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "format/record.h"
#include "model/error.h"
#include "simulate/random.h"
#include "simulate/rounded.h"

namespace laggard::simulate {
namespace {

constexpr size_t kRegions = 40;
constexpr size_t kWorkRegions = 32;
constexpr size_t kAllreduce = 36;

std::unique_ptr<Pattern> pattern(std::string_view name, uint32_t ranks, uint64_t seed = 1) {
  return make_pattern(name, HostLayout(ranks, HostLayout::usual_count(ranks), false), 200, seed);
}

std::vector<int64_t> rows_of(const Source& source, uint64_t step, RankRange ranks) {
  std::vector<int64_t> rows(ranks.count * source.regions().size(), -1);
  source.read(step, ranks, rows);
  return rows;
}

// For each rank, the sum of its first `regions` regions.
std::vector<int64_t> totals_of(const Source& source, uint64_t step, size_t regions) {
  const std::vector<int64_t> rows = rows_of(source, step, {0, source.ranks()});
  std::vector<int64_t> totals;
  for (auto row = rows.begin(); row != rows.end(); row += kRegions) {
    totals.push_back(std::accumulate(row, row + regions, int64_t{0}));
  }
  return totals;
}

std::vector<PlantedEvent> planted_in(const Pattern& pattern) {
  std::vector<PlantedEvent> events;
  pattern.list_planted([&](const PlantedEvent& event) { events.push_back(event); });
  return events;
}

TEST(Draws, NormalHasTheRightMomentsAndTails) {
  constexpr uint32_t kCount = 1'000'000;
  const Draws draws(7);
  double sum = 0, squares = 0, neighbours = 0, beyond_three = 0;
  for (uint32_t i = 0; i < kCount; ++i) {
    const double x = draws.normal(i);
    sum += x;
    squares += x * x;
    neighbours += x * draws.normal(i + 32);
    beyond_three += std::abs(x) > 3;
  }
  EXPECT_NEAR(sum / kCount, 0, 0.005);
  EXPECT_NEAR(squares / kCount, 1, 0.01);
  EXPECT_NEAR(neighbours / kCount, 0, 0.005);
  EXPECT_NEAR(beyond_three / kCount, 0.0027, 0.0003);
}

TEST(Pattern, LinesHoldTheValuesOfRows) {
  for (const PatternKind& kind : pattern_kinds()) {
    const auto source = pattern(kind.name, 700);
    const RankRange ranks = {100, 333};
    for (const uint64_t step : {7, 10, 30}) {
      const size_t regions = source->regions().size();
      std::vector<int64_t> rows(ranks.count * regions, -2);
      source->read_lines(step, ranks, [&](size_t region, std::span<const int64_t> line) {
        for (size_t i = 0; i < line.size(); ++i) rows.at(i * regions + region) = line[i];
      });
      EXPECT_EQ(rows, rows_of(*source, step, ranks)) << kind.name;
    }
  }
}

TEST(Pattern, AnyRankRangeAloneInAnyOrderGivesTheSameValues) {
  for (const PatternKind& kind : pattern_kinds()) {
    for (const uint32_t ranks : {1, 7, 1500}) {
      const auto whole = pattern(kind.name, ranks);
      const auto part = pattern(kind.name, ranks);
      const size_t regions = whole->regions().size();
      for (uint64_t step = 0; step < 1400; step += 9) rows_of(*whole, step, {0, 1});
      for (const uint64_t step : {1390, 7, 30, 700, 0}) {
        const std::vector<int64_t> all = rows_of(*whole, step, {0, ranks});
        ASSERT_GE(std::ranges::min(all), 0);
        ASSERT_LE(std::ranges::max(all), whole->largest_ns());
        for (const RankRange range :
             {RankRange{0, 1}, {ranks / 2, ranks / 3 + 1}, {ranks - 1, 1}}) {
          EXPECT_TRUE(std::ranges::equal(
              rows_of(*part, step, range),
              std::span(all).subspan(range.first * regions, range.count * regions)))
              << kind.name << ", " << ranks << " ranks, step " << step << ", from " << range.first;
        }
      }
    }
  }
}

// A trace that was played on one machine is checked on another.
TEST(Pattern, ValuesAreTheSameWithEveryCompilerAndProcessor) {
  std::string earlier_bytes, fast_bytes;
  for (const PatternKind& kind : pattern_kinds()) {
    std::string& bytes = kind.name == "fast" ? fast_bytes : earlier_bytes;
    for (const uint64_t step : {0, 30, 107}) {
      const std::vector<int64_t> rows = rows_of(*pattern(kind.name, 600), step, {0, 600});
      bytes.append(reinterpret_cast<const char*>(rows.data()), rows.size() * sizeof(int64_t));
    }
  }
  EXPECT_EQ(format::checksum(earlier_bytes), 14743072176366131339U);
  EXPECT_EQ(format::checksum(fast_bytes), 10915630177831318989U);
}

TEST(Pattern, FastHasAHundredRegionsThatFillATenthOfASecond) {
  const auto source = pattern("fast", 1024);
  ASSERT_EQ(source->regions().size(), 100);
  const std::vector<int64_t> row = rows_of(*source, 3, {5, 1});
  EXPECT_NEAR(std::reduce(row.begin(), row.end()), 1e8, 2.5e7);
}

TEST(Pattern, InTheRecordersUnitsNoTimeIsOffByMoreThanItsUnit) {
  const auto exact = pattern("tidewater", 300);
  const auto rounded = in_recorders_units(pattern("tidewater", 300));
  const RankRange ranks = {100, 200};
  const std::vector<int64_t> truth = rows_of(*exact, 7, ranks), rows = rows_of(*rounded, 7, ranks);
  for (size_t i = 0; i < rows.size(); ++i) {
    ASSERT_LE(std::abs(rows[i] - truth[i]), std::min<int64_t>(truth[i] / 256, 10'000));
    ASSERT_TRUE(truth[i] < 2'560'000 || rows[i] % 10'000 == 0);
  }
  rounded->read_lines(7, ranks, [&](size_t region, std::span<const int64_t> line) {
    for (size_t i = 0; i < line.size(); ++i) ASSERT_EQ(line[i], rows[i * kRegions + region]);
  });
}

TEST(Pattern, SeedsDiffer) {
  for (const PatternKind& kind : pattern_kinds()) {
    EXPECT_NE(rows_of(*pattern(kind.name, 8, 1), 3, {0, 8}),
              rows_of(*pattern(kind.name, 8, 2), 3, {0, 8}));
  }
}

TEST(Pattern, RanksLeaveTheAllreduceTogether) {
  for (const char* name : {"tidewater", "knapsack", "hotspots", "noisy", "front", "slow-host"}) {
    const auto source = pattern(name, 8192);
    size_t late = 0;
    for (uint64_t step = 0; step < 40; ++step) {
      const std::vector<int64_t> ends = totals_of(*source, step, kAllreduce + 1);
      const int64_t first = std::ranges::min(ends);
      late += std::ranges::count_if(ends, [&](int64_t end) { return end > first + 1'000'000; });
    }
    EXPECT_LT(late, 40 * 8192 / 200) << name;
  }
}

TEST(Pattern, PlantedStragglersAreInTheValues) {
  for (const char* name : {"tidewater", "straggler"}) {
    const auto source = pattern(name, 300);
    const std::vector<PlantedEvent> events = planted_in(*source);
    ASSERT_GE(events.size(), 2U);
    for (const PlantedEvent& event : events) {
      const int64_t ns =
          rows_of(*source, event.steps.first, {event.ranks[0], 1})[event.region.value()];
      EXPECT_EQ(event.excess_ns, std::min<int64_t>(2 * (ns - event.excess_ns), 133'333'332));
    }
  }
}

TEST(Pattern, BurdenedRanksHaveTheMostWork) {
  for (const char* name : {"slow-host", "drift", "front", "hotspots"}) {
    const auto source = pattern(name, 2048);
    std::vector<PlantedEvent> events = planted_in(*source);
    std::erase_if(events, [&](const PlantedEvent& event) { return event.kind != name; });
    const PlantedEvent event = events.at(events.size() - 1);
    const std::vector<int64_t> work = totals_of(*source, 199, kWorkRegions);
    const int64_t slowest = std::ranges::max_element(work) - work.begin();
    const int64_t slack = event.kind == "front" ? 8 : 0;
    EXPECT_TRUE(std::ranges::any_of(event.ranks, [&](int64_t rank) {
      return std::abs(rank - slowest) <= slack;
    })) << name;
  }
}

TEST(Pattern, MoreRegionsAreTheWorkOfTheNextSeeds) {
  const HostLayout hosts(70, HostLayout::usual_count(70), false);
  const auto wide = make_pattern("tidewater", hosts, 200, 1, 100);
  ASSERT_EQ(wide->regions().size(), 100U);
  EXPECT_EQ(wide->regions()[72].name, "density_3");
  const RankRange ranks = {5, 3};
  std::vector<int64_t> rows(ranks.count * size_t{100}), expected;
  wide->read(7, ranks, rows);
  for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
    for (const auto& [seed, regions] : {std::pair(1, 40), {2, 32}, {3, 28}}) {
      const std::vector<int64_t> row = rows_of(*pattern("tidewater", 70, seed), 7, {rank, 1});
      expected.insert(expected.end(), row.begin(), row.begin() + regions);
    }
  }
  EXPECT_EQ(rows, expected);
  std::ranges::fill(rows, -1);
  wide->read_lines(7, ranks, [&](size_t region, std::span<const int64_t> line) {
    for (size_t i = 0; i < line.size(); ++i) rows.at(i * 100 + region) = line[i];
  });
  EXPECT_EQ(rows, expected);
  EXPECT_THROW(make_pattern("tidewater", hosts, 200, 1, 39), Error);
}

TEST(Pattern, RefusesAnUnknownName) { EXPECT_THROW(pattern("tide", 8), Error); }

TEST(Hosts, EveryRankHasOneHostAndEveryHostARank) {
  for (const bool uneven : {false, true}) {
    for (const auto& [ranks, count] : {std::pair(1U, 1U), {7, 7}, {1000, 33}, {131072, 10000}}) {
      const HostLayout hosts(ranks, count, uneven);
      const query::Hosts named = hosts.named();
      uint32_t next = 0;
      for (uint32_t host = 0; host < count; ++host) {
        const RankRange own = hosts.ranks_of(host);
        ASSERT_EQ(own.first, next);
        ASSERT_GT(own.count, 0U);
        ASSERT_EQ(named.of_rank[own.first], host);
        ASSERT_EQ(named.of_rank[own.end() - 1], host);
        next = own.end();
      }
      EXPECT_EQ(next, ranks);
    }
  }
  const auto most_ranks = [](bool uneven) {
    uint32_t most = 0;
    for (uint32_t host = 0; host < 32; ++host)
      most = std::max(most, HostLayout(1024, 32, uneven).ranks_of(host).count);
    return most;
  };
  EXPECT_EQ(most_ranks(false), 32U);
  EXPECT_GT(most_ranks(true), 48U);
  EXPECT_THROW(HostLayout(3, 4, false), Error);
}

}  // namespace
}  // namespace laggard::simulate
