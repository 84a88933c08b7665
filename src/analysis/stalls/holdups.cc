#include "analysis/stalls/holdups.h"

#include <algorithm>
#include <cmath>

#include "model/quantile.h"

namespace laggard::analysis {
namespace {

// A rank is busy from this share of a tick, and the others are held up under this share of their
// usual work.
constexpr double kBusyShare = 0.8;
constexpr double kHeldShare = 0.25;

std::span<const Tick> during(std::span<const Tick> ticks, StepRange steps) {
  return {std::ranges::lower_bound(ticks, steps.first, {}, &Tick::step),
          std::ranges::lower_bound(ticks, steps.end(), {}, &Tick::step)};
}

// How far the rank stood above the others in the median tick.
int64_t usual_excess_ns(std::span<const Tick> ticks, uint32_t rank) {
  std::vector<int64_t> excess_ns;
  for (const Tick& tick : ticks) {
    const auto busy = std::ranges::find(tick.busy, rank, &Spell::rank);
    excess_ns.push_back(busy != tick.busy.end() ? busy->excess_ns() : 0);
  }
  return quantile(std::move(excess_ns), 0.5);
}

}  // namespace

std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary) {
  const Tallies& tallies = block.shape.widened() ? summary.steps : summary.windows;
  std::vector<Tick> ticks(block.cut() == query::Cut::kClock ? tallies.planes() : 0);
  for (size_t plane = 0; plane < ticks.size(); ++plane) {
    Tick& tick = ticks[plane];
    tick.step = block.times[plane].step;
    // Ranks that have finished record nothing, and are not held up.
    double recorded_ns = 1;
    double work_ns = 1 + static_cast<double>(tallies.total_work(plane).sum_ns);
    for (size_t region = 0; region < tallies.regions(); ++region) {
      recorded_ns += static_cast<double>(tallies.at(plane, region).sum_ns);
      if (block.shape.regions[region].kind == RegionKind::kWait) continue;
      for (const auto& [rank, ns] : tallies.at(plane, region).slowest()) {
        if (static_cast<double>(ns) < kBusyShare * static_cast<double>(block.tick_ns)) break;
        tick.busy.push_back({{tick.step, 1}, rank, block.columns[region], ns});
        recorded_ns -= static_cast<double>(ns);
        work_ns -= static_cast<double>(ns);
      }
    }
    // A full list is a chance few of many.
    const bool few = tick.busy.size() < std::min<size_t>(kSlowest, block.shape.tiling.ranks);
    tick.others_share = few ? work_ns / recorded_ns : 1;
    for (Spell& busy : tick.busy) busy.usual_ns = std::llround(tick.others_share * block.tick_ns);
  }
  return ticks;
}

std::vector<Spell> find_holdups(std::span<const Tick> ticks) {
  std::vector<double> shares(ticks.size());
  std::ranges::transform(ticks, shares.begin(), &Tick::others_share);
  const double held_share = kHeldShare * quantile(std::move(shares), 0.75);
  const auto is_held = [&](const Tick& tick) { return tick.others_share < held_share; };
  std::vector<Spell> holds;
  for (const Tick& tick : ticks) {
    if (is_held(tick)) holds.insert(holds.end(), tick.busy.begin(), tick.busy.end());
  }
  std::vector<Spell> stalls;
  for (Spell hold : joined(std::move(holds))) {
    // A rank that goes on briefly may only be catching up, above all where the others often wait.
    const uint64_t held =
        std::ranges::count_if(during(ticks, widened_by(hold.steps, 2 * kSideSteps)), is_held);
    if (hold.steps.count == 1 || (hold.steps.count <= kBriefSteps && held > hold.steps.count))
      continue;
    // A heavy rank holds the others up all the time.
    int64_t beside_ns = 0;
    for (const StepRange side : sides_of(hold.steps))
      beside_ns = std::max<int64_t>(
          beside_ns, usual_excess_ns(during(ticks, side), hold.rank) * hold.steps.count);
    if (hold.excess_ns() < kLikeness * beside_ns) continue;
    hold.usual_ns += beside_ns;
    stalls.push_back(hold);
  }
  return stalls;
}

}  // namespace laggard::analysis
