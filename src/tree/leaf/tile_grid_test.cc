#include "tree/leaf/tile_grid.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/packed_regions.h"
#include "tree/wire/row_packing.h"

namespace laggard::tree {
namespace {

constexpr uint32_t kRanks = 300;
constexpr uint32_t kSteps = 5;
constexpr size_t kRegions = 9;

// Its size in bytes differs from one region to the next.
int64_t true_ns(uint64_t step, uint32_t rank, size_t region) {
  return static_cast<int64_t>((step * kRanks + rank + 1) << (4 * region));
}

std::vector<Region> regions_in(std::span<const size_t> order) {
  std::vector<Region> regions;
  for (const size_t region : order) regions.push_back({std::to_string(region)});
  return regions;
}

struct Layout {
  uint32_t hosts;
  bool round_robin;
  bool own_orders;
};

TileView receive(Layout layout) {
  std::mt19937 random(1);
  std::vector orders(kRanks, std::vector<size_t>(kRegions));
  std::vector<wire::Rows> messages(layout.hosts);
  for (uint32_t rank = kRanks; rank-- > 0;) {
    std::iota(orders[rank].begin(), orders[rank].end(), 0);
    if (layout.own_orders) std::ranges::shuffle(orders[rank], random);
    wire::Rows& rows =
        messages[layout.round_robin ? rank % layout.hosts : rank * layout.hosts / kRanks];
    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(rank);
    batch.set_steps(kSteps);
    batch.set_table(rows.tables_size());
    rows.add_tables(pack_regions(regions_in(orders[rank])));
  }
  TileBuffer tile({0, kRanks}, Plan(1));
  for (wire::Rows& rows : messages) {
    const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
      const uint32_t rank = rows.batches(static_cast<int>(batch)).rank();
      for (uint64_t step = steps.first; step < steps.end(); ++step) {
        const RowHeader header{step, 0, 0, 0, kRegions, sizeof(int64_t), Lack::kNone, 0};
        into.append(reinterpret_cast<const char*>(&header), sizeof header);
        for (const size_t region : orders[rank]) {
          const int64_t ns = true_ns(step, rank, region);
          into.append(reinterpret_cast<const char*>(&ns), sizeof ns);
        }
      }
    };
    pack_rows(read, rows);
    wire::Credit credit;
    tile.take(rows, {}, credit);
  }
  return tile.view({0, kSteps}).value();
}

TEST(TileGrid, HasTheSameValuesHoweverRanksArePlacedAndNameTheirRegions) {
  std::vector<size_t> order(kRegions);
  std::iota(order.begin(), order.end(), 0);
  for (const Layout layout :
       {Layout{1, false, false}, Layout{7, false, false}, Layout{7, true, false},
        Layout{7, false, true}, Layout{kRanks, false, true}}) {
    const TileView tile = receive(layout);
    for (const uint64_t summed : {1, 3}) {
      const TileGrid grid(tile, regions_in(order), {{0, 1}, {2, summed}});
      for (size_t region = 0; region < kRegions; ++region) {
        std::vector<int64_t> sums(kRanks - 3);
        grid.read(1, region, 3, sums);
        std::vector<uint32_t> narrow(kRanks);
        const bool fits = true_ns(0, kRanks - 1, region) <= UINT32_MAX;
        ASSERT_EQ(grid.read_narrow(0, region, narrow), fits);
        for (uint32_t rank = 3; rank < kRanks; ++rank) {
          ASSERT_TRUE(!fits || narrow[rank] == true_ns(0, rank, region));
          ASSERT_EQ(grid.at(0, region, rank), true_ns(0, rank, region));
          int64_t sum_ns = 0;
          for (uint64_t step = 2; step < 2 + summed; ++step) sum_ns += true_ns(step, rank, region);
          ASSERT_EQ(sums[rank - 3], sum_ns);
        }
      }
    }
  }
}

}  // namespace
}  // namespace laggard::tree
