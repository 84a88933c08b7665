// Finds which regions come before a wait without knowing whom it waits for. With the right ones,
// many a wait ends just as some rank of the tile arrives, window after window.
#include <cmath>

#include "codec/encode/fits.h"

namespace laggard::codec {
namespace {

constexpr size_t kSamples = 4;  // Windows.
constexpr size_t kProbes = 96;  // Ranks.
// A cut is probed if its ends change within this factor of the least.
constexpr float kNearChange = 1.12F;

using Windows = std::array<size_t, kSamples>;

// The run of windows in which the wait changes least, among a few, so that it holds no regrid.
Windows calm_windows(const Tile& tile, const TileSource& source, size_t wait) {
  const auto& live = tile.frame.region(wait).live_windows;
  Windows calmest{};
  float least = INFINITY;
  for (const size_t first : spread(live.size() - kSamples + 1, 8)) {
    const ConstLine a = source.capped(live[first], wait);
    const ConstLine b = source.capped(live[first + kSamples - 1], wait);
    const float change = sum_lanes(a.size(), [=](size_t i) { return std::abs(a[i] - b[i]); });
    if (change >= least) continue;
    least = change;
    std::copy_n(&live[first], kSamples, calmest.begin());
  }
  return calmest;
}

class CutSearch {
 public:
  CutSearch(const Tile& tile, const TileSource& source, std::span<const size_t> placed, size_t wait)
      : tile_(tile),
        source_(source),
        windows_(calm_windows(tile, source, wait)),
        ranks_(tile.ranks.count),
        unit_ns_(tile.frame.region(wait).unit_ns) {
    lines_.assign(kLines, ranks_, 0);
    for (size_t k = 0; k < kSamples; ++k) {
      for (const size_t region : placed)
        source.add_uncapped(tile_, windows_[k], region, lines_[kBefore + k]);
      const Line waits = lines_[kWait + k];
      source.add_uncapped(tile_, windows_[k], wait, waits);
      fill(waits, [=, latency_ns = latency_of(waits)](size_t i) { return waits[i] - latency_ns; });
    }
  }

  PhaseEnd run(std::span<const size_t> regions) {
    std::vector<float> changes;
    for_cuts(regions, [&](size_t) { changes.push_back(change_of_ends()); });
    const float near = kNearChange * std::ranges::min(changes);
    while (changes.back() > near) changes.pop_back();
    size_t best = 0;
    float least = INFINITY;
    for_cuts(regions.first(changes.size() - 1), [&](size_t cut) {
      const float gap = changes[cut] <= near ? gap_to_arrivals(0) : INFINITY;
      if (gap < least) std::tie(least, best) = std::pair(gap, cut);
    });
    for_cuts(regions.first(best), [](size_t) {});
    return {best, least / (gap_to_arrivals(kSamples / 2) + 1)};
  }

 private:
  enum { kBefore = 0, kWait = kSamples, kClock = 2 * kSamples, kScratch = 3 * kSamples, kLines };

  template <typename Visit>
  void for_cuts(std::span<const size_t> regions, Visit visit) {
    for (size_t k = 0; k < kSamples; ++k)
      std::ranges::copy(lines_[kBefore + k], lines_[kClock + k].begin());
    visit(0);
    for (size_t cut = 0; cut < regions.size(); ++cut) {
      for (size_t k = 0; k < kSamples; ++k)
        source_.add_uncapped(tile_, windows_[k], regions[cut], lines_[kClock + k]);
      visit(cut + 1);
    }
  }

  // From window to window. With the right cut, a rank's own noise is gone from the end of its wait.
  float change_of_ends() {
    const Line change = lines_[kScratch];
    const auto end = [&](size_t k) {
      return [clock = lines_[kClock + k], wait = lines_[kWait + k]](size_t i) {
        return clock[i] + wait[i];
      };
    };
    float total = 0;
    for (size_t k = 1; k < kSamples; ++k) {
      fill(change, [now = end(k), before = end(k - 1)](size_t i) { return now(i) - before(i); });
      total += sum_lanes(ranks_, [=, mean = sum(change) / ranks_](size_t i) {
        return std::abs(change[i] - mean);
      });
    }
    return total;
  }

  // How near the ends of a few ranks' waits come to any other rank's arrivals. With a lag in
  // windows, how near they come by chance.
  float gap_to_arrivals(size_t lag) {
    const Line gaps = lines_[kScratch];
    float total = 0;
    for (const size_t rank : spread(ranks_, kProbes)) {
      std::array<const float*, kSamples> arrivals;
      std::array<float, kSamples> ends;
      for (size_t k = 0; k < kSamples; ++k) {
        arrivals[k] = lines_[kClock + k].data();
        ends[(k + lag) % kSamples] = arrivals[k][rank] + lines_[kWait + k][rank];
      }
      fill(gaps, [=](size_t i) {
        float gap = 0;
#pragma GCC unroll 4
        for (size_t k = 0; k < kSamples; ++k) gap += std::abs(arrivals[k][i] - ends[k]);
        return gap;
      });
      gaps[rank] = INFINITY;
      total += lesser(least_of(gaps), unit_ns_);
    }
    return total;
  }

  const Tile& tile_;
  const TileSource& source_;
  Windows windows_;
  uint32_t ranks_;
  float unit_ns_;
  static inline thread_local Lines lines_;
};

}  // namespace

PhaseEnd fit_cut(const Tile& tile, const TileSource& source, std::span<const size_t> placed,
                 std::span<const size_t> unplaced, size_t wait) {
  if (tile.frame.region(wait).live_windows.size() < kSamples) return {};
  return CutSearch(tile, source, placed, wait).run(unplaced);
}

}  // namespace laggard::codec
