#include "query/step_shares.h"

#include <algorithm>

namespace laggard::query {
namespace {

double unlisted_ns(const Tally& tally) {
  __int128 ns = tally.sum_ns;
  for (const RankValue& entry : tally.slowest()) ns -= entry.ns;
  return static_cast<double>(ns);
}

}  // namespace

StepShares::StepShares(const BlockReader& reader, const Window& window, size_t column)
    : first_step_(window.steps.first),
      steps_(window.steps.count,
             {1.0 / static_cast<double>(window.steps.count),
              reader.tally(reader.summary().windows, window.plane, column).max_ns()}) {
  const Summary& summary = reader.summary();
  const bool keeps_lists = window.steps.count == 1 || reader.block().shape.step_lists;
  const auto tally_of = [&](size_t step) -> const Tally& {
    return window.steps.count == 1 ? reader.tally(summary.windows, window.plane, column)
                                   : reader.tally(summary.steps, window.step_plane + step, column);
  };
  if (keeps_lists) {
    double all_ns = 0;
    for (size_t i = 0; i < steps_.size(); ++i) all_ns += unlisted_ns(tally_of(i));
    for (size_t i = 0; i < steps_.size(); ++i) {
      if (all_ns > 0) steps_[i].share = unlisted_ns(tally_of(i)) / all_ns;
      steps_[i].most_ns = tally_of(i).slowest().back().ns;
      for (const RankValue& entry : tally_of(i).slowest()) {
        add_exact(first_step_ + i, entry.rank, entry.ns);
      }
    }
  }
  const std::optional<size_t> region = reader.block().region_of(column);
  for (const Stall& stall : summary.stalls) {
    if (stall.region == region && window.steps.contains(stall.step)) {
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
}

bool StepShares::is_exact(uint64_t step, uint32_t rank) const {
  const auto found = listed_.find(rank);
  return found != listed_.end() && found->second.ns_of_step.contains(step);
}

int64_t StepShares::error_ns(uint64_t step, uint32_t rank, int64_t ns) const {
  return is_exact(step, rank) ? 0 : std::max(ns, steps_[step - first_step_].most_ns - ns);
}

void share_out_steps(const Trace& trace, const BlockReader& reader, const Grid& windows,
                     Grid& steps) {
  steps.reshape(reader.block().shape.saved_steps(), windows.regions(), windows.ranks());
  for (const Window& window : trace.windows(reader.block().steps())) {
    for (size_t column = 0; window.saved() && column < windows.regions(); ++column) {
      const StepShares shares(reader, window, column);
      for (uint64_t i = 0; i < window.steps.count; ++i) {
        shares.share_out(window.steps.first + i, windows.ranks(),
                         windows.line(window.plane, column),
                         steps.line(window.step_plane + i, column));
      }
    }
  }
}

}  // namespace laggard::query
