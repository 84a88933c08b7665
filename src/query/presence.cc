#include "query/presence.h"

#include <algorithm>
#include <utility>

#include "query/selection.h"

namespace laggard::query {

void Presence::add(Departure departure) {
  std::vector<uint32_t> ranks = rank_list(departure.ranks);
  std::erase_if(ranks, [&](uint32_t rank) { return end_of(rank) != kNoEnd; });
  if (ranks.empty()) return;
  ends_.resize(ranks_, kNoEnd);
  for (const uint32_t rank : ranks) ends_[rank] = departure.step;
  departure.ranks = ranges_of(ranks);
  const auto middle = gone_.insert(gone_.end(), departure.ranks.begin(), departure.ranks.end());
  std::ranges::inplace_merge(gone_, middle, {}, &RankRange::first);
  const auto later = std::ranges::upper_bound(departures_, departure.step, {}, &Departure::step);
  departures_.insert(later, std::move(departure));
}

uint64_t Presence::end_of(const std::vector<RankRange>& ranks) const {
  auto present = static_cast<int64_t>(count_of(ranks));
  for (const Departure& left : departures_) {
    present -= count_of(overlap(left.ranks, ranks));
    if (present <= 0) return left.step;
  }
  return kNoEnd;
}

std::vector<RankRange> Presence::among(const std::vector<RankRange>& ranks, uint64_t step) const {
  if (all_stay() || step < departures_.front().step) return ranks;
  std::vector<uint32_t> present = rank_list(ranks);
  std::erase_if(present, [&](uint32_t rank) { return !has(rank, step); });
  return ranges_of(present);
}

double Presence::mean_among(const std::vector<RankRange>& ranks, StepRange steps) const {
  if (const uint64_t end = end_of(ranks); end > steps.first) steps = steps.within({0, end});
  auto present = static_cast<double>(count_of(ranks));
  for (const Departure& left : departures_) {
    if (left.step >= steps.end()) break;
    const auto missed_steps = static_cast<double>(steps.end() - std::max(left.step, steps.first));
    present -= count_of(overlap(left.ranks, ranks)) * missed_steps / steps.count;
  }
  return std::max(present, 0.0);
}

}  // namespace laggard::query
