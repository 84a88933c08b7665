#include "tree/census/count_census.h"

#include <algorithm>
#include <utility>

namespace laggard::tree {
namespace {

void add_count(wire::Census& census, const std::string& name, double most) {
  auto& counts = *census.mutable_counts();
  const auto listed = std::ranges::find(counts, name, &wire::Census::Count::name);
  if (listed != counts.end()) return listed->set_most(std::max(listed->most(), most));
  if (counts.size() == kMaxBlockCounts) return census.set_more_counts(true);
  wire::Census::Count& count = *counts.Add();
  count.set_name(name);
  count.set_most(most);
}

}  // namespace

void take_counts(const TileView& tile, std::span<RankTotals> totals, wire::Census& census) {
  for (size_t rank = 0; rank < totals.size(); ++rank) {
    for (size_t place = 0; place < totals[rank].size(); ++place) {
      const Region& own = (*tile.processes[rank].table)[place];
      if (own.is_count()) add_count(census, own.name, std::exchange(totals[rank][place], 0));
    }
  }
}

void join_counts(wire::Census& into, const wire::Census& higher) {
  for (const wire::Census::Count& count : higher.counts())
    add_count(into, count.name(), count.most());
  if (higher.more_counts()) into.set_more_counts(true);
}

void describe_counts(const wire::Census& census, format::Block& block) {
  for (const wire::Census::Count& count : census.counts()) block.add_counts(count.name());
  block.set_more_counts(census.more_counts());
}

}  // namespace laggard::tree
