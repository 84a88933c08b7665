#include "query/step_shares.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "model/check.h"
#include "model/quantile.h"
#include "model/sequences.h"

namespace laggard::query {
namespace {

// A rank runs a region if it takes this share of what the upper ranks do, judged from about so
// many.
constexpr double kLeastShareOfRunning = 0.03;
constexpr double kUpperRanks = 0.9;
constexpr size_t kRanksForLevel = 128;

int64_t least_running_ns(std::span<const int64_t> window_ns) {
  std::vector<int64_t> few;
  for (size_t i = 0; i < window_ns.size(); i += (window_ns.size() / kRanksForLevel) | 1)
    few.push_back(window_ns[i]);
  return static_cast<int64_t>(kLeastShareOfRunning * quantile(std::move(few), kUpperRanks));
}

// The layer of work steps, with the stalls' exact values laid over it.
void decode_work_steps(const BlockReader& reader, uint32_t tile, const TileSelection& part,
                       const codec::TakeLine& take) {
  const Block& block = reader.block();
  const RankRange ranks = part.ranks.within(block.shape.tiling.ranks_of({0, tile}));
  const auto stalls =
      filtered(reader.summary().stalls, [&](const Stall& of) { return ranks.contains(of.rank); });
  std::vector<int64_t> mended_ns;
  const auto mend = [&](size_t plane, size_t column, std::span<const int64_t> ns) {
    mended_ns.clear();
    for (const Stall& stall : stalls) {
      if (stall.step != block.times[plane].step || block.columns[stall.region] != column) continue;
      if (mended_ns.empty()) mended_ns.assign(ns.begin(), ns.end());
      mended_ns[stall.rank - ranks.first] = stall.ns;
    }
    take(plane, column, mended_ns.empty() ? ns : mended_ns);
  };
  reader.decode_lines(tile, part, mend, Layer::kWorkSteps);
}

// Windows of one step. Their own bound may be tighter than that of the work steps.
void decode_single_windows(const BlockReader& reader, uint32_t tile, TileSelection part,
                           const codec::TakeLine& take) {
  const Block& block = reader.block();
  const auto steps = std::exchange(part.planes, {});
  for (size_t step = 0; step < block.times.size(); ++step) {
    if (steps[step]) part.planes.set(block.window_of_step(step).plane);
  }
  reader.decode_lines(tile, part, [&](size_t window, size_t column, std::span<const int64_t> ns) {
    take(block.window(window).step_plane, column, ns);
  });
}

}  // namespace

StepShares::StepShares(const BlockReader& reader, const Window& window, size_t column)
    : reader_(reader),
      region_(reader.block().region_of(column)),
      first_step_(window.steps.first),
      first_plane_(window.step_plane),
      steps_(window.steps.count,
             {1.0 / static_cast<double>(window.steps.count),
              reader.tally(reader.summary().windows, window.plane, column).max_ns()}) {
  const Summary& summary = reader.summary();
  const bool keeps_lists = window.steps.count == 1 || reader.block().shape.step_lists;
  const auto tally_of = [&](size_t step) -> const Tally& {
    return window.steps.count == 1 ? reader.tally(summary.windows, window.plane, column)
                                   : reader.tally(summary.steps, window.step_plane + step, column);
  };
  if (keeps_lists && region_) {
    const std::vector<double> shares =
        shares_by_sums(summary, {first_plane_, steps_.size()}, *region_);
    for (size_t i = 0; i < steps_.size(); ++i) {
      steps_[i].share = shares[i];
      steps_[i].most_ns = tally_of(i).slowest().back().ns;
      unlisted_ns_ += static_cast<double>(tally_of(i).sum_ns);
      for (const RankValue& entry : tally_of(i).slowest()) {
        unlisted_ns_ -= static_cast<double>(entry.ns);
        add_exact(first_step_ + i, entry.rank, entry.ns);
      }
    }
  }
  for (const Stall& stall : summary.stalls) {
    if (stall.region == region_ && window.steps.contains(stall.step)) {
      add_exact(stall.step, stall.rank, stall.ns);
    }
  }
}

void StepShares::add_exact(uint64_t step, uint32_t rank, int64_t ns) {
  Listed& listed = listed_[rank];
  if (!listed.ns_of_step.emplace(step, ns).second) return;
  listed.exact_ns += ns;
  listed.exact_share += steps_[step - first_step_].share;
}

boost::iterator_range<StepShares::ListedRanks::const_iterator> StepShares::listed_in(
    RankRange ranks) const {
  return {listed_.lower_bound(ranks.first), listed_.lower_bound(ranks.end())};
}

void StepShares::share_out(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
                           std::span<int64_t> step_ns) const {
  const Step& own = steps_[step - first_step_];
  const int64_t least_ns = least_running_ns(window_ns);
  // Those that skip the region, as other groups do, are no part of its mean. Any in other tiles
  // make that too low, and the shares then tend to those of the sums.
  const auto skipping = std::ranges::count_if(window_ns, [&](int64_t ns) { return ns < least_ns; });
  const double usual =
      unlisted_ns_ / std::max(1.0 * reader_.block().shape.tiling.ranks - skipping - kSlowest, 1.0);
  const auto spread_ns = [&](const Step& of) {
    return std::max(static_cast<double>(of.most_ns) - of.share * usual, 1.0);
  };
  double all_spreads_ns = 0;
  for (const Step& of : steps_) all_spreads_ns += spread_ns(of);
  // `ns` is a rank's time in steps that have these sums of shares and spreads.
  const double own_spread_ns = spread_ns(own);
  const auto part_of = [&](int64_t ns, double share, double spreads_ns) {
    const double part_ns =
        ns >= least_ns ? own.share * usual + (ns - share * usual) * (own_spread_ns / spreads_ns)
                       : 1.0 * ns / steps_.size();
    return std::clamp<int64_t>(std::llround(part_ns), 0, std::clamp<int64_t>(ns, 0, own.most_ns));
  };
  for (size_t i = 0; i < ranks.count; ++i) step_ns[i] = part_of(window_ns[i], 1, all_spreads_ns);

  for (const auto& [rank, listed] : listed_in(ranks)) {
    const size_t i = rank - ranks.first;
    double spreads_ns = all_spreads_ns;
    for (const auto& [other, ns] : listed.ns_of_step)
      spreads_ns -= spread_ns(steps_[other - first_step_]);
    const auto exact = listed.ns_of_step.find(step);
    step_ns[i] = exact != listed.ns_of_step.end()
                     ? exact->second
                     : part_of(window_ns[i] - listed.exact_ns, 1 - listed.exact_share,
                               std::max(spreads_ns, own_spread_ns));
  }
  shift(step, ranks, window_ns, step_ns);
}

// Where a strip's estimates are at odds with its stored mean, each of its ranks moves in proportion
// to its time in the steps in which that is not known.
void StepShares::shift(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
                       std::span<int64_t> step_ns) const {
  if (!region_ || steps_.size() == 1) return;
  const auto shifts = reader_.step_shifts(ranks.first / reader_.block().shape.tiling.tile_ranks);
  if (!shifts) return;
  const size_t plane = first_plane_ + (step - first_step_);
  const Step& own = steps_[step - first_step_];
  RankRange strip;
  for (const int32_t units : shifts->line(plane, *region_)) {
    strip = RankRange{strip.end(), StepShifts::kStripRanks}.within({0, ranks.count});
    if (units == 0) continue;
    // The stored means count no value as more than its step's tenth place.
    std::array<int64_t, StepShifts::kStripRanks> open_ns{};  // What no exact value accounts for.
    std::ranges::copy(window_ns.subspan(strip.first, strip.count), open_ns.begin());
    double whole_ns = std::accumulate(open_ns.begin(), open_ns.end(), 0.0);
    for (const auto& [rank, listed] : listed_in({ranks.first + strip.first, strip.count})) {
      int64_t& own_ns = open_ns[rank - ranks.first - strip.first];
      own_ns =
          listed.ns_of_step.contains(step) ? 0 : std::max<int64_t>(own_ns - listed.exact_ns, 0);
      for (const auto& [other, ns] : listed.ns_of_step)
        whole_ns -=
            static_cast<double>(std::max<int64_t>(ns - steps_[other - first_step_].most_ns, 0));
    }
    const std::span<int64_t> line = step_ns.subspan(strip.first, strip.count);
    const double unit_ns = shifts->unit_ns(plane, *region_) * strip.count;
    double missing_ns = own.share * whole_ns + units * unit_ns;
    for (const int64_t ns : line) missing_ns -= static_cast<double>(std::min(ns, own.most_ns));
    if (std::abs(missing_ns) < unit_ns / 2) continue;
    const double more = missing_ns / std::accumulate(open_ns.begin(), open_ns.end(), 1.0);
    for (size_t i = 0; i < line.size(); ++i) {
      if (open_ns[i] == 0) continue;
      line[i] = std::clamp<int64_t>(line[i] + std::llround(more * open_ns[i]), 0,
                                    std::min(open_ns[i], own.most_ns));
    }
  }
}

int64_t StepShares::error_ns(uint64_t step, uint32_t rank, int64_t ns) const {
  const auto found = listed_.find(rank);
  if (found != listed_.end() && found->second.ns_of_step.contains(step)) return 0;
  return std::max(ns, steps_[step - first_step_].most_ns - ns);
}

void decode_steps(const BlockReader& reader, uint32_t tile, const TileSelection& part,
                  const codec::TakeLine& take, size_t first_step_plane) {
  const Block& block = reader.block();
  LAGGARD_CHECK(first_step_plane == 0 || block.shape.wide());
  if (!block.shape.widened()) return reader.decode_lines(tile, part, take);
  TileSelection stored = {{}, part.planes, part.ranks};
  TileSelection summed = {{}, {}};  // Steps are shared out from whole lines.
  for (const size_t column : part.columns)
    (block.has_steps_of(column) ? stored : summed).columns.push_back(column);
  if (!stored.columns.empty()) {
    TileSelection single = stored;
    for (size_t step = 0; step < kMaxBlockWindows; ++step) {
      const bool alone = step < block.times.size() && block.window_of_step(step).steps.count == 1;
      (alone ? stored : single).planes.reset(step);
    }
    decode_work_steps(reader, tile, stored, take);
    if (single.planes.any()) decode_single_windows(reader, tile, single, take);
  }
  if (summed.columns.empty()) return;

  std::array<std::vector<size_t>, kMaxBlockWindows> wanted;  // Planes, by their window.
  for (size_t i = 0; i < std::min<size_t>(kMaxBlockWindows, block.times.size() - first_step_plane);
       ++i) {
    if (!part.planes[i]) continue;
    const size_t window = block.window_of_step(first_step_plane + i).plane;
    summed.planes.set(window);
    wanted[window].push_back(i);
  }
  const RankRange all = block.shape.tiling.ranks_of({0, tile}), ranks = part.ranks.within(all);
  if (ranks.count == 0) return;
  std::vector<int64_t> step_ns(all.count);
  const std::vector<uint32_t> leavers = reader.leavers_among(all);
  reader.decode_lines(tile, summed, [&](size_t window, size_t column, std::span<const int64_t> ns) {
    const auto pass_on = [&](size_t plane, std::span<const int64_t> line) {
      take(plane, column, line.subspan(ranks.first - all.first, ranks.count));
    };
    if (block.shape.windows[window].count == 1) return pass_on(wanted[window][0], ns);
    const StepShares shares(reader, block.window(window), column);
    for (const size_t plane : wanted[window]) {
      const uint64_t step = block.times[first_step_plane + plane].step;
      shares.share_out(step, all, ns, step_ns);
      for (const uint32_t rank : leavers) {
        if (reader.is_masked(rank, step)) step_ns[rank - all.first] = 0;
      }
      pass_on(plane, step_ns);
    }
  });
}

void decode_finest(const BlockReader& reader, uint32_t tile, const TileSelection& part,
                   const codec::TakeLine& take) {
  if (reader.summary().steps.planes() > 0) return decode_steps(reader, tile, part, take);
  reader.decode_lines(tile, part, take);
}

Grid add_up_finest(const BlockReader& reader, uint32_t tile, TileSelection part) {
  const Block& block = reader.block();
  Grid sums(reader.summary().finest().planes(), 1,
            part.ranks.within(block.shape.tiling.ranks_of({0, tile})));
  const auto windows = part.planes;
  for (size_t step = 0; step < reader.summary().steps.planes(); ++step)
    part.planes[step] = windows[block.window_of_step(step).plane];
  decode_finest(reader, tile, part, [&](size_t plane, size_t, std::span<const int64_t> ns) {
    const std::span into = sums.line(plane, 0);
    std::ranges::transform(into, ns, into.begin(), std::plus());
  });
  return sums;
}

}  // namespace laggard::query
