// What a record keeps of the ranks' calls, and what a reader then says.
#include <gmock/gmock.h>

#include <random>

#include "format/traffic.pb.h"
#include "query/calls.h"
#include "support/rows_to_trace.h"

namespace laggard::tree {
namespace {

using testing::FakeProcess;
using testing::RowsToTrace;

constexpr uint32_t kRanks = 8;
const std::vector<RankRange> kAll = {{0, kRanks}};

// Each finishes after `steps`. Its first site is large, and the others have few calls. All their
// bytes are as good as random.
std::vector<FakeProcess> callers(uint64_t steps, int large_sites, int small_sites) {
  std::mt19937 random;
  std::vector<FakeProcess> ranks(kRanks);
  for (uint32_t rank = 0; FakeProcess & process : ranks) {
    process.regions = {{"solve"}};
    process.ns = [rank](uint64_t step, size_t) {
      return 1'000'000 + (step * 7919 + rank) % 997 * 999;
    };
    process.finishes_after = steps;
    format::OwnTraffic own;
    own.set_is_final(true);
    for (int number = 0; number < large_sites + small_sites; ++number) {
      format::OwnTraffic::Site& site = *own.add_sites();
      site.set_name("MPI_Recv in f" + std::to_string(number));
      site.set_is_region(number < large_sites);
      site.set_calls(number == 0 ? 1'000'000 + rank : 1);
      site.set_bytes(number == 0 ? uint64_t{1} << 50 : random());
      site.mutable_partners()->add_offsets(rank == 0 ? 1 : -1);
    }
    process.observation.set_traffic(own.SerializeAsString());
    ++rank;
  }
  return ranks;
}

query::Trace trace_of(std::vector<FakeProcess> ranks, uint64_t budget = 1'000'000'000) {
  RowsToTrace run(std::move(ranks), budget, 40);
  run.add_block(40, {.steps = {}, .is_last = true});
  return run.open();
}

TEST(BlockTraffic, TheRanksOfSeveralTilesAreAddedUp) {
  const query::Trace trace = trace_of(callers(40, 1, 3));
  const query::RankCalls calls = query::read_calls(trace, {{3, 2}});
  ASSERT_EQ(calls.sites.size(), 4);
  EXPECT_EQ(calls.sites[0].calls, 2'000'007);
  EXPECT_EQ(calls.sites[0].waited_for, (std::vector<RankRange>{{2, 2}}));
  EXPECT_TRUE(calls.sites[0].are_calls_exact);
  EXPECT_THAT(query::limits_of(calls), ::testing::IsEmpty());
}

TEST(BlockTraffic, SmallSitesGiveWayFirstAndThenSingleRanks) {
  const query::RankCalls large = query::read_calls(trace_of(callers(40, 1, 100)), {{3, 1}});
  ASSERT_EQ(large.sites.size(), 1);
  EXPECT_TRUE(large.lacks_sites && large.sites[0].are_calls_exact);

  const query::Trace summed = trace_of(callers(40, 30, 0));
  EXPECT_TRUE(query::read_calls(summed, {{3, 1}}).is_summed);
  const query::SiteCalls all = query::read_calls(summed, kAll).sites.at(0);
  EXPECT_EQ(all.calls, 8'000'028);
  EXPECT_TRUE(all.are_calls_exact && !all.waited_for);
}

TEST(BlockTraffic, ARankThatIsNotKnownLeavesOnlyALowerBound) {
  std::vector<FakeProcess> ranks = callers(40, 1, 0);
  ranks[6].observation.clear_traffic();
  const query::Trace trace = trace_of(ranks);
  const query::RankCalls calls = query::read_calls(trace, kAll);
  EXPECT_EQ(calls.unknown, (std::vector<RankRange>{{6, 1}}));
  EXPECT_FALSE(calls.sites.at(0).are_calls_exact || calls.sites.at(0).waited_for);
  EXPECT_TRUE(query::read_calls(trace, {{0, 6}}).sites.at(0).are_calls_exact);
}

TEST(BlockTraffic, ItNeverCostsTheTimesTheirDetail) {
  std::vector<FakeProcess> silent = callers(40, 1, 3);
  for (FakeProcess& process : silent) process.observation.clear_traffic();
  for (uint64_t budget = 2000; budget < 6000; budget += 200) {
    const query::Trace with = trace_of(callers(40, 1, 3), budget),
                       without = trace_of(silent, budget);
    EXPECT_EQ(with.block(0).shape.windows, without.block(0).shape.windows) << budget;
    EXPECT_EQ(with.block(0).full_detail_bytes, without.block(0).full_detail_bytes) << budget;
    EXPECT_LE(with.stored_bytes(), std::max(without.stored_bytes(), budget * 9 / 10)) << budget;
  }
}

}  // namespace
}  // namespace laggard::tree
