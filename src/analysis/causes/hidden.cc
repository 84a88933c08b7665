#include "analysis/causes/hidden.h"

#include <algorithm>

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Widened windows hide up to so many times the imbalance that they show, and of stalls so many
// times as much as of noise.
constexpr double kMostHidden = 1.75;
constexpr double kStallsHideMore = 3;

bool comes_and_goes(const Finding& finding) {
  return finding.kind == Kind::kStalls || finding.at_least ||
         (is_of_load(finding) && finding.kind != Kind::kLastingDifferences);
}

// Widened windows hide part of whatever comes and goes, but not the waiting for it. That waiting
// may be all one cause's, or none's. The figures take it for the stalls' and the noise's, unless it
// is far more than those show.
void add_hidden(const Replay& replay, std::span<const Cause> causes, std::span<Price> prices) {
  auto stalls =
      filtered(indexes(causes.size()), [&](size_t i) { return causes[i].kind() == Kind::kStalls; });
  // Most is hidden of those that fall on any rank.
  const auto is_of_set = [&](size_t i) { return causes[i].finding.claim.has_value(); };
  if (!std::ranges::all_of(stalls, is_of_set)) std::erase_if(stalls, is_of_set);
  const double stalls_ns = sum_of(stalls, [&](size_t i) { return prices[i].in_turn.ns; });
  const double noise_ns = replay.series.is_unlisted() ? prices.back().in_turn.ns : 0;
  const double hidden_ns = replay.unplayed_ns();
  const double share = hidden_ns > kMostHidden * (stalls_ns + noise_ns)
                           ? 0
                           : hidden_ns / (kStallsHideMore * stalls_ns + noise_ns + 1);
  // The slowest of each step can have taken no longer than the slowest of their window.
  const auto widest = static_cast<double>(std::ranges::max(
      mapped(replay.trace.windows(replay.series.steps),
             [](const query::Window& of) { return of.saved() ? of.steps.count : 1; })));
  for (size_t i = 0; i < prices.size(); ++i) {
    const bool is_rest = i == causes.size();
    if (!is_rest && !comes_and_goes(causes[i].finding)) continue;
    const double ns =
        std::ranges::count(stalls, i) > 0 ? kStallsHideMore * share * prices[i].in_turn.ns
        : is_rest && noise_ns >= kLargeLoss * replay.series.recorded_ns ? share * noise_ns
                                                                        : 0;
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone})
      *of = {of->ns + ns, of->least_ns,
             of->most_ns + std::max(ns, std::min(hidden_ns, (widest - 1) * of->most_ns))};
  }
}

// Ticks and widened windows need not show that ranks meet between two causes. Then neither hides
// the other, and named ranks save up to all of their excess. The waiting for that is what the
// replay lacks.
void allow_for_hidden_meetings(const Replay& replay, std::span<const Cause> causes,
                               std::span<Price> prices) {
  for (size_t i = 0; i < causes.size(); ++i) {
    const Finding& finding = causes[i].finding;
    const bool may_save_all =
        finding.claim && replay.series.in_ticks() && !replay.model().pipeline();
    const double unmasked_ns =
        std::max(finding.masked ? finding.lost_ns : 0,
                 may_save_all ? std::ranges::max(causes[i].by_rank(replay.sample.ranks())) : 0);
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone}) {
      *of = of->holding({std::max(of->ns, std::min(unmasked_ns - prices[i].in_turn.ns + of->ns,
                                                   of->ns + replay.hidden_ns()))});
    }
  }
}

}  // namespace

void allow_for_hidden_waiting(const Replay& replay, std::span<const Cause> causes,
                              std::span<Price> prices) {
  if (replay.hidden_ns() > 0) allow_for_hidden_meetings(replay, causes, prices);
  if (replay.is_summed()) add_hidden(replay, causes, prices);
  // Ticks show only what is left of uneven batches over many steps.
  for (size_t i = 0; replay.series.in_ticks() && i < causes.size(); ++i) {
    const Finding& finding = causes[i].finding;
    if (finding.kind != Kind::kUnevenBatches) continue;
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone})
      *of = of->holding({finding.excess_ns * finding.touched_steps});
  }
  // Averaged ticks hide the waiting for a long stall, which may have held up all ranks.
  for (size_t i = 0; i < causes.size(); ++i) {
    if (causes[i].stalled_ns == 0) continue;
    // Not every stall stands clear, so it may be all the waiting that is hidden.
    const double ns =
        std::min(std::max(causes[i].stalled_ns, replay.hidden_ns()), replay.waited_ns());
    for (Saving* of : {&prices[i].in_turn, &prices[i].dealt_out, &prices[i].alone})
      of->most_ns = std::max(of->most_ns, ns);
  }
  // In ticks, what a cause may save beyond its figure is then missing from the rest.
  double& least_ns = prices.back().in_turn.least_ns;
  for (const Price& of : prices.first(replay.series.in_ticks() ? causes.size() : 0))
    least_ns = std::max(least_ns - of.dealt_out.most_ns + of.dealt_out.ns, 0.0);
}

}  // namespace laggard::analysis
