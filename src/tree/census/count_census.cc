#include "tree/census/count_census.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace laggard::tree {
namespace {

constexpr double kPastLimit = std::numeric_limits<double>::infinity();

void add_count(wire::Census& census, const std::string& name, double most) {
  auto& counts = *census.mutable_counts();
  const auto listed = std::ranges::find(counts, name, &wire::Census::Count::name);
  if (listed != counts.end()) return listed->set_most(std::max(listed->most(), most));
  if (counts.size() == kMaxBlockCounts) return census.set_more_counts(true);
  wire::Census::Count& count = *counts.Add();
  count.set_name(name);
  count.set_most(most);
}

bool passes_limit(const TileView& tile, uint32_t rank, size_t place) {
  for (const std::vector<RowRun>& runs : tile.runs) {
    const RowRun& run = *std::ranges::partition_point(
        runs, [&](const RowRun& other) { return other.places.end() <= rank; });
    if (run.slab && place < run.slab.regions() &&
        run.values(place).at(run.first_row + rank - run.places.first) > kMaxStepNs)
      return true;
  }
  return false;
}

}  // namespace

void take_counts(const TileView& tile, std::span<RankTotals> totals, wire::Census& census) {
  for (uint32_t rank = 0; rank < totals.size(); ++rank) {
    for (size_t place = 0; place < totals[rank].size(); ++place) {
      const Region& own = (*tile.processes[rank].table)[place];
      if (!own.is_count()) continue;
      const double total = std::exchange(totals[rank][place], 0);
      const bool is_known = total <= kMaxStepNs || !passes_limit(tile, rank, place);
      add_count(census, own.name, is_known ? total : kPastLimit);
    }
  }
}

void join_counts(wire::Census& into, const wire::Census& higher) {
  for (const wire::Census::Count& count : higher.counts())
    add_count(into, count.name(), count.most());
  if (higher.more_counts()) into.set_more_counts(true);
}

void drop_counts_past_limit(wire::Census& census) {
  for (wire::Census::Count& count : std::exchange(*census.mutable_counts(), {})) {
    if (count.most() < kPastLimit) {
      *census.add_counts() = std::move(count);
    } else {
      census.set_more_counts(true);
    }
  }
}

void describe_counts(const wire::Census& census, format::Block& block) {
  for (const wire::Census::Count& count : census.counts()) block.add_counts(count.name());
  block.set_more_counts(census.more_counts());
}

}  // namespace laggard::tree
