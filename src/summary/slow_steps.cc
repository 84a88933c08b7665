// In a step that is slow on all ranks, such as an epoch's first, they usually differ far more than
// at other times. The slowest of them has no stall unless it stands out from that step's own
// spread.
#include <climits>
#include <map>

#include "model/quantile.h"
#include "summary/excursions.h"

namespace laggard {
namespace {

// So many ranks stand for all.
constexpr size_t kSampledRanks = 64;
// A step is slow on all if no more than one rank in so many took less than twice as long as beside
// it.
constexpr size_t kRanksPerSpared = 10;
// An outlier lies so many times the distance between the quartiles above the upper one.
constexpr int kQuartileDistances = 3;

}  // namespace

bool ExcursionFinder::is_slow_on_all(std::span<const Level> levels, uint32_t plane) const {
  size_t ran = 0;
  size_t spared = 0;
  for (size_t rank = 0; rank < sheet_.ranks; rank += sheet_.ranks / kSampledRanks + 1) {
    const int level = levels[plane * sheet_.ranks + rank];
    int beside = INT_MAX;
    for (const int direction : {-1, 1}) {
      Side side = side_levels(levels, rank, plane, direction, false);
      std::ranges::sort(side);
      if (!side.empty()) beside = std::min<int>(beside, side[side.size() / 2]);
    }
    ran += level != 0 ? 1 : 0;
    spared += level != 0 && level - kLevelsPerDoubling < beside ? 1 : 0;
  }
  return ran > 1 && spared <= ran / kRanksPerSpared;
}

void ExcursionFinder::drop_those_of_slow_steps(std::span<const Level> levels, size_t first_found) {
  std::map<uint32_t, bool> slow;  // By plane.
  const auto is_ordinary = [&](const Excursion& of) {
    const uint32_t plane = of.planes.first;
    if (!sheet_.peers || of.planes.count > kBriefPoints) return false;
    for (uint32_t own = plane; own < of.planes.end(); ++own) {
      if (!slow.contains(own)) slow[own] = is_slow_on_all(levels, own);
      if (!slow[own]) return false;
    }
    const auto line = levels.subspan(plane * sheet_.ranks, sheet_.ranks);
    std::vector<Level> others;
    for (size_t rank = 0; rank < line.size(); ++rank) {
      if (rank != of.rank && line[rank] != 0) others.push_back(line[rank]);
    }
    // A few ranks have no quartiles to speak of.
    const double outside = others.size() < kLeastSample ? 0 : 0.25;
    const int upper = quantile(others, 1 - outside);
    return line[of.rank] <= upper + kQuartileDistances * (upper - quantile(others, outside));
  };
  found_.erase(std::remove_if(found_.begin() + static_cast<ptrdiff_t>(first_found), found_.end(),
                              is_ordinary),
               found_.end());
}

}  // namespace laggard
