#include "query/step_shares.h"

#include <algorithm>
#include <numeric>

namespace laggard::query {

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
      for (const RankValue& entry : tally_of(i).slowest()) {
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

void StepShares::share_out(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
                           std::span<int64_t> step_ns) const {
  const Step& own = steps_[step - first_step_];
  const auto part_of = [&](int64_t ns, double share) {
    return std::clamp<int64_t>(static_cast<int64_t>(static_cast<double>(ns) * share), 0,
                               own.most_ns);
  };
  for (size_t i = 0; i < ranks.count; ++i) step_ns[i] = part_of(window_ns[i], own.share);

  const auto end = listed_.lower_bound(ranks.end());
  for (auto at = listed_.lower_bound(ranks.first); at != end; ++at) {
    const auto& [rank, listed] = *at;
    const size_t i = rank - ranks.first;
    const auto exact = listed.ns_of_step.find(step);
    const double open_share = std::max(1 - listed.exact_share, own.share);
    step_ns[i] =
        exact != listed.ns_of_step.end()
            ? exact->second
            : part_of(window_ns[i] - listed.exact_ns, own.share > 0 ? own.share / open_share : 0);
  }
  shift(step, ranks, window_ns, step_ns);
}

// Each rank of a strip moves in proportion to its time in the window.
void StepShares::shift(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
                       std::span<int64_t> step_ns) const {
  if (!region_ || steps_.size() == 1) return;
  const auto shifts = reader_.step_shifts(ranks.first / reader_.block().shape.tiling.tile_ranks);
  if (!shifts) return;
  const size_t plane = first_plane_ + (step - first_step_);
  const auto most_ns = static_cast<double>(steps_[step - first_step_].most_ns);
  RankRange strip;
  for (const int32_t units : shifts->line(plane, *region_)) {
    strip = RankRange{strip.end(), StepShifts::kStripRanks}.within({0, ranks.count});
    if (units == 0) continue;
    const auto own_ns = window_ns.subspan(strip.first, strip.count);
    const double more = units * shifts->unit_ns(plane, *region_) * strip.count /
                        std::accumulate(own_ns.begin(), own_ns.end(), 1.0);
    for (uint32_t i = strip.first; i < strip.end(); ++i) {
      if (is_exact(step, ranks.first + i)) continue;
      const auto whole_ns = static_cast<double>(window_ns[i]);
      step_ns[i] = static_cast<int64_t>(
          std::clamp(step_ns[i] + more * whole_ns, 0.0, std::min(whole_ns, most_ns)));
    }
  }
}

bool StepShares::is_exact(uint64_t step, uint32_t rank) const {
  const auto found = listed_.find(rank);
  return found != listed_.end() && found->second.ns_of_step.contains(step);
}

int64_t StepShares::error_ns(uint64_t step, uint32_t rank, int64_t ns) const {
  return is_exact(step, rank) ? 0 : std::max(ns, steps_[step - first_step_].most_ns - ns);
}

void share_out_line(const BlockReader& reader, uint32_t tile, size_t plane, size_t column,
                    std::span<const int64_t> window_ns, const codec::TakeLine& take) {
  const Window window = reader.block().window(plane);
  const RankRange ranks = reader.block().shape.tiling.ranks_of({0, tile});
  const StepShares shares(reader, window, column);
  std::vector<int64_t> step_ns(ranks.count);
  for (uint64_t i = 0; i < window.steps.count; ++i) {
    shares.share_out(window.steps.first + i, ranks, window_ns, step_ns);
    take(window.step_plane + i, column, step_ns);
  }
}

Grid add_up_finest(const BlockReader& reader, uint32_t tile, const TilePart& part) {
  const BlockShape& shape = reader.block().shape;
  const RankRange all = shape.tiling.ranks_of({0, tile});
  const size_t steps = reader.summary().steps.planes();
  Grid sums(steps > 0 ? steps : shape.windows.size(), 1, part.ranks.within(all));
  const auto add = [&](size_t line, size_t, std::span<const int64_t> ns) {
    const std::span into = sums.line(line, 0);
    std::ranges::transform(into, ns, into.begin(), std::plus());
  };
  if (steps == 0) {
    reader.decode_lines(tile, part, add);
    return sums;
  }
  const auto add_part = [&](size_t line, size_t column, std::span<const int64_t> ns) {
    add(line, column, ns.subspan(sums.ranks().first - all.first));
  };
  reader.decode_lines(tile, {part.columns, part.planes},
                      [&](size_t plane, size_t column, std::span<const int64_t> ns) {
                        share_out_line(reader, tile, plane, column, ns, add_part);
                      });
  return sums;
}

}  // namespace laggard::query
