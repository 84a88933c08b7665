#include "summary/stalls.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "model/check.h"
#include "model/sequences.h"

namespace laggard {
namespace {

// A last tile with fewer ranks than this may be a single host, which can stall as a whole.
constexpr uint32_t kLeastPeers = 128;

// A block has room for so many stalls a step, and one more for each kRanksPerStall ranks.
constexpr uint32_t kStallsPerStep = 6;
constexpr uint32_t kRanksPerStall = 640;
constexpr uint32_t kMostStallsPerStep = 64;
constexpr uint32_t kLeastRoomSteps = 32;    // A shorter block has as much.
constexpr uint32_t kLastResortStalls = 32;  // When the budget is nearly spent.

// That is several times what a block has room for, and bounds the time that the search takes.
constexpr size_t kValuesPerJump = 256;

// A stall that stands out from its own rank's noise may be lost among other ranks' larger ones.
// With those of up to so many steps, a block holds this many times its limit.
constexpr size_t kLongestLone = 3;
constexpr uint32_t kRoomWithLone = 5;
// A ratio beyond three makes a stall no more likely to be real.
constexpr double kMostTellingExcess = 2;

// One rank's stalls in one region and consecutive steps.
struct Streak {
  std::span<const Stall> stalls;
  uint64_t crowd = 0;  // The same for those that start in one step and region.
  double severity = 0;
};

// A lag in several regions is no kin of the stalls in one of them.
uint64_t crowd_of(const Stall& stall) {
  return 2 * (stall.step * kMaxRegions + stall.region) + (stall.elsewhere_ns > 0 ? 1 : 0);
}

std::vector<Streak> streaks_of(std::vector<Stall>& stalls) {
  return mapped(streaks_in(stalls), [](std::span<const Stall> streak) {
    return Streak{streak, crowd_of(streak[0]), sum_of(streak, [](const Stall& of) {
                    return severity_of(of.ns, of.usual_ns, of.excess_ns());
                  })};
  });
}

// Ranks that start to stall in one step and region are a crowd, in which each counts for less than
// the one before it.
void sort_by_claim(std::vector<Streak>& streaks) {
  std::ranges::stable_sort(streaks, {},
                           [](const Streak& of) { return std::pair(of.crowd, -of.severity); });
  size_t ahead = 0;
  for (size_t i = 0; i < streaks.size(); ++i) {
    if (i > 0 && streaks[i].crowd != streaks[i - 1].crowd) ahead = 0;
    ahead += streaks[i].stalls.size();
    streaks[i].severity /= static_cast<double>(ahead * ahead);
  }
  std::ranges::stable_sort(streaks, std::greater{}, &Streak::severity);
}

// Removes and returns the streak with the most excess, whatever room it needs. One that reaches an
// end of the block may prove to be a change that stays, so the worst of the others goes with it.
std::vector<Stall> take_worst(const BlockShape& shape, std::vector<Streak>& streaks) {
  const auto is_inside = [&](const Streak& of) {
    return of.stalls.front().step > shape.windows.front().first &&
           of.stalls.back().step + 1 < shape.windows.back().end();
  };
  std::vector<Stall> taken;
  for (const bool must_be_inside : {false, true}) {
    const auto worst = std::ranges::max_element(streaks, {}, [&](const Streak& of) {
      return must_be_inside && !is_inside(of) ? -1 : sum_of(of.stalls, &Stall::excess_ns);
    });
    if (worst == streaks.end() || (must_be_inside && !is_inside(*worst))) break;
    const bool is_whole = is_inside(*worst);
    append(taken, worst->stalls);
    streaks.erase(worst);
    if (is_whole) break;
  }
  return taken;
}

size_t plane_of(const Stall& stall, const BlockShape& shape) {
  return std::ranges::lower_bound(shape.windows, stall.step, {}, &StepRange::first) -
         shape.windows.begin();
}

// Whether values within those bounds would show it to be severe.
bool values_prove(const Stall& stall, const ErrorBounds& bounds, const BlockShape& shape,
                  const Tallies& steps) {
  const size_t plane = plane_of(stall, shape);
  const int64_t error_ns = bounds.tolerance(stall.region, steps.max_ns(shape, plane),
                                            steps.at(plane, stall.region).max_ns());
  return static_cast<double>(stall.ns - error_ns) >=
         kSevereRatio * static_cast<double>(stall.usual_ns + error_ns);
}

int64_t rounded_estimate(double ns) { return estimate_of(estimate_code(static_cast<int64_t>(ns))); }

}  // namespace

double severity_of(double ns, double usual_ns, double excess_ns) {
  const double over = std::min(ns / (usual_ns + 1) - 1, kMostTellingExcess);
  return excess_ns * over * over;
}

bool has_peers(const Tiling& tiling, RankRange tile) {
  return tile.count >= std::min({tiling.ranks, tiling.tile_ranks, kLeastPeers});
}

Sheet sheet_of(const BlockShape& shape, RankRange tile, std::span<const std::vector<Level>> levels,
               const Tallies& tallies) {
  const auto work_ns = [=](size_t region, size_t plane, size_t rank) {
    return levels[region].empty() ? 0 : ns_of(levels[region][plane * tile.count + rank]);
  };
  Sheet sheet = {shape.windows.size(),          tile.count,    levels.size(), work_ns,
                 has_peers(shape.tiling, tile), kValuesPerJump};
  sheet.listed_ns = [&](size_t region) {
    std::vector<int64_t> all;
    for (size_t plane = 0; plane < tallies.planes(); ++plane) {
      for (const RankValue& entry : tallies.at(plane, region).slowest()) all.push_back(entry.ns);
    }
    return all;
  };
  return sheet;
}

void set_stalls(const std::vector<Excursion>& excursions, const Sheet& sheet,
                const BlockShape& shape, const GridSource& steps, Summary& summary) {
  std::vector<Stall>& stalls = summary.stalls;
  for (const Excursion& excursion : excursions) {
    for (uint32_t plane = excursion.planes.first; plane < excursion.planes.end(); ++plane) {
      const double usual_ns = excursion.usual_of_plane[plane - excursion.planes.first];
      stalls.push_back(
          {.step = shape.windows[plane].first,
           .rank = steps.ranks().first + excursion.rank,
           .region = excursion.region,
           .ns = static_cast<int64_t>(sheet.work_ns(excursion.region, plane, excursion.rank)),
           .usual_ns = rounded_estimate(usual_ns),
           .elsewhere_ns = rounded_estimate(excursion.elsewhere_ns / excursion.planes.count),
           .recurs = !excursion.lone && excursion.planes.count <= kLongestLone});
    }
  }
  keep_worst_stalls(shape, summary);
  for (Stall& stall : stalls) {
    stall.ns = steps.at(plane_of(stall, shape), stall.region, stall.rank - steps.ranks().first);
    stall.usual_ns = std::min(stall.usual_ns, rounded_estimate(static_cast<double>(stall.ns)));
  }
}

std::vector<std::span<const Stall>> streaks_in(std::vector<Stall>& stalls) {
  std::ranges::sort(stalls, {},
                    [](const Stall& of) { return std::tie(of.rank, of.region, of.step); });
  std::vector<std::span<const Stall>> streaks;
  for (const Stall& stall : stalls) {
    const Stall* before = streaks.empty() ? nullptr : &streaks.back().back();
    if (before == nullptr || std::tuple(before->rank, before->region, before->step + 1) !=
                                 std::tie(stall.rank, stall.region, stall.step))
      streaks.emplace_back(&stall, 0);
    streaks.back() = {streaks.back().data(), &stall + 1};
  }
  return streaks;
}

uint32_t most_stored_stalls(const BlockShape& shape) {
  return kMostStallsPerStep *
         std::clamp<size_t>(shape.saved_steps(), kBlockSteps, kMaxBlockWindows);
}

uint32_t stall_limit(const BlockShape& shape) {
  if (shape.widened() && !shape.step_lists) return kLastResortStalls;
  const uint32_t each_step =
      std::min(kStallsPerStep + shape.tiling.ranks / kRanksPerStall, kMostStallsPerStep);
  return each_step * std::clamp<uint32_t>(shape.saved_steps(), kLeastRoomSteps, kMaxBlockWindows);
}

void keep_worst_stalls(const BlockShape& shape, Summary& summary) {
  if (summary.stalls.size() > summary.most_stalls) {
    std::vector<Streak> streaks = streaks_of(summary.stalls);
    sort_by_claim(streaks);
    std::vector<Stall> kept = take_worst(shape, streaks);
    const auto keep = [&](size_t room, const auto& wanted) {
      std::erase_if(streaks, [&](const Streak& streak) {
        if (kept.size() + streak.stalls.size() > room || !wanted(streak.stalls)) return false;
        kept.insert(kept.end(), streak.stalls.begin(), streak.stalls.end());
        return true;
      });
    };
    keep(summary.most_stalls, [](auto) { return true; });
    // Then the lone ones that the default bounds hide, and those that a tight budget's do. No
    // one region's values prove a lag in several. The block's own bounds have no say, so that it
    // keeps the same stalls on any budget.
    const size_t most =
        shape.widened() ? 0
                        : std::min(kRoomWithLone * summary.most_stalls, most_stored_stalls(shape));
    for (const ErrorBounds& bounds : {ErrorBounds{}, ErrorBounds{.region_ppm = std::nullopt}}) {
      keep(most, [&](std::span<const Stall> of) {
        return of.size() <= kLongestLone && !of[0].recurs &&
               (of[0].elsewhere_ns > 0 || !values_prove(of[0], bounds, shape, summary.windows));
      });
    }
    summary.stalls_dropped |= kept.size() < summary.stalls.size();
    summary.stalls = std::move(kept);
  }
  LAGGARD_CHECK(summary.stalls.size() <= most_stored_stalls(shape));
  std::ranges::sort(summary.stalls);
}

uint32_t estimate_code(int64_t ns) {
  const int shift = std::max<int>(std::bit_width(static_cast<uint64_t>(ns)), 7) - 7;
  return shift * 64 + static_cast<uint32_t>((ns + ((int64_t{1} << shift) >> 1)) >> shift);
}

int64_t estimate_of(uint32_t code) {
  const uint32_t shift = std::max(code / 64, 1U) - 1;
  return int64_t{code - shift * 64} << shift;
}

}  // namespace laggard
