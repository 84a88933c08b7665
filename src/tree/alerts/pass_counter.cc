#include "tree/alerts/pass_counter.h"

#include <algorithm>
#include <unordered_map>

#include "tree/timing.h"

namespace laggard::tree {
namespace {

// One pass has a part in two ticks, where it begins and where it ends. Counting each as a third
// errs on the side of patience.
constexpr uint32_t kThirds = 3;
// The first ticks are so short that a burst of calls in a set-up would fill dozens.
constexpr net::Time kBetweenCountedTicks = 200ms;

}  // namespace

// A tick that lies nearly all in one region is part of a stay, and no pass, unless that is work
// which the rank has left for a wait.
void PassCounter::take(Slab slab, uint32_t row, std::span<const Region> table, net::Time tick,
                       net::Time at) {
  const auto is_wait = [&](size_t place) {
    return place < table.size() && table[place].kind == RegionKind::kWait;
  };
  bool has_waited = false;
  for (size_t place = 0; place < slab.regions() && tick > 0s && !has_waited; ++place)
    has_waited = is_wait(place) && slab.values(place).at(row) > 0;
  counts_.resize(std::max<size_t>(counts_.size(), slab.regions()));
  for (size_t place = 0; place < slab.regions(); ++place) {
    Count& count = counts_[place];
    if (count.thirds >= kThirds * kMostPasses) continue;
    const net::Time value(slab.values(place).at(row));
    const bool is_stay = value >= tick - tick / 10 && (is_wait(place) || !has_waited);
    if (value <= 0s || (tick > 0s && (is_stay || at < count.counted_at + kBetweenCountedTicks)))
      continue;
    count = {count.thirds + (tick > 0s ? 1 : kThirds), at};
    has_news_ = true;
  }
}

void PassCounter::add_to(Passes& passes, std::span<const Region> table) const {
  std::unordered_map<std::string_view, std::string_view> parents;
  for (const Region& region : table) parents.emplace(region.name, region.parent);
  const auto raise = [&](uint32_t key, uint32_t count) {
    uint32_t& most = passes[key];
    return std::exchange(most, std::max(most, count)) < count;
  };
  for (size_t place = 0; place < std::min(counts_.size(), table.size()); ++place) {
    const Region& region = table[place];
    const uint32_t count = counts_[place].thirds / kThirds;
    if (count == 0 || region.is_count()) continue;
    raise(key_of_region(region.whole()), count);
    raise(key_of_way(region.whole()), count);
    raise(key_of_way(""), count);
    std::string_view around = region.parent;
    while (raise(key_of_way(around), count)) around = parents[around];
  }
}

}  // namespace laggard::tree
