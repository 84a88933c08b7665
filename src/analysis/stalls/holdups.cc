#include "analysis/stalls/holdups.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "model/quantile.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

// A rank is busy from this share of a tick.
constexpr double kBusyShare = 0.8;
// Under this share of their usual work, ranks are held up. Under this share of a region's time,
// busy ticks are rare.
constexpr double kSeldom = 0.25;

// The ranks of one list that were busy. A full list is a chance few of many, and counts as none.
struct Busy {
  Busy(const query::Block& block, const Tally& tally)
      : others_ns(static_cast<double>(tally.sum_ns)) {
    const auto end = std::ranges::find_if(tally.slowest(), [&](RankValue of) {
      return static_cast<double>(of.ns) < kBusyShare * static_cast<double>(block.tick_ns);
    });
    few = end != tally.slowest().end();
    if (few) entries = {tally.slowest().begin(), end};
    for (const RankValue& entry : entries) others_ns -= static_cast<double>(entry.ns);
  }

  int64_t ns_of(uint32_t rank) const {
    const auto entry = std::ranges::find(entries, rank, &RankValue::rank);
    return entry != entries.end() ? entry->ns : 0;
  }
  int64_t usual_ns(const query::Block& block) const {
    return std::llround(others_ns / static_cast<double>(block.shape.tiling.ranks - entries.size()));
  }

  std::span<const RankValue> entries;
  double others_ns;
  bool few;
};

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

Ticks ticks_in(const query::Block& block, const Summary& summary) {
  const Tallies& tallies = block.shape.widened() ? summary.steps : summary.windows;
  Ticks found;
  for (size_t plane = 0; block.cut() == query::Cut::kClock && plane < tallies.planes(); ++plane) {
    Tick& tick = found.ticks.emplace_back();
    tick.step = block.times[plane].step;
    const Busy in_all(block, tallies.total_work(plane));
    double waits_ns = 1;
    std::map<uint32_t, Spell> spells;
    for (size_t region = 0; region < tallies.regions(); ++region) {
      const Tally& tally = tallies.at(plane, region);
      if (block.shape.regions[region].kind == RegionKind::kWait) {
        waits_ns += static_cast<double>(tally.sum_ns);
        continue;
      }
      const Busy here(block, tally);
      RegionTime& time = found.regions[block.columns[region]];
      time.all_ns += static_cast<double>(tally.sum_ns);
      time.busy_ns += static_cast<double>(tally.sum_ns) - (here.few ? here.others_ns : 0);
      for (const auto& [rank, ns] : tally.slowest()) {
        // Samples may spread a stall over several functions. It is then named after the largest.
        const int64_t work_ns = here.ns_of(rank) > 0 ? ns : in_all.ns_of(rank);
        if (work_ns == 0 || ns <= spells[rank].ns) continue;
        const int64_t usual_ns = std::min(here.usual_ns(block), ns);
        const int64_t elsewhere_ns =
            std::max<int64_t>(work_ns - in_all.usual_ns(block) - (ns - usual_ns), 0);
        spells[rank] = {{tick.step, 1},
                        rank,
                        block.columns[region],
                        ns,
                        usual_ns,
                        work_ns > ns ? elsewhere_ns : 0};
      }
    }
    for (const auto& [rank, spell] : spells) {
      if (spell.ns > 0) tick.busy.push_back(spell);
    }
    // Ranks that have finished record nothing, and are not held up.
    tick.others_share = (in_all.others_ns + 1) / (in_all.others_ns + waits_ns);
  }
  return found;
}

std::vector<Spell> find_holdups(const Ticks& all, uint32_t ranks) {
  const std::span<const Tick> ticks = all.ticks;
  std::vector<double> shares(ticks.size());
  std::ranges::transform(ticks, shares.begin(), &Tick::others_share);
  const double held_share = kSeldom * quantile(std::move(shares), 0.75);
  const auto held = [&](StepRange steps) -> uint64_t {
    return std::ranges::count_if(during(ticks, steps),
                                 [&](const Tick& of) { return of.others_share < held_share; });
  };
  std::vector<Spell> holds;
  std::map<std::pair<uint32_t, uint32_t>, double> busy_ns;  // By rank and column.
  for (const Tick& tick : ticks) {
    for (const Spell& busy : tick.busy)
      busy_ns[{busy.rank, busy.column}] += static_cast<double>(busy.ns);
    holds.insert(holds.end(), tick.busy.begin(), tick.busy.end());
  }
  std::vector<Spell> stalls;
  for (Spell hold : joined(std::move(holds))) {
    const RegionTime& time = all.regions.at(hold.column);
    const double own_ns = busy_ns[{hold.rank, hold.column}] - static_cast<double>(hold.ns);
    const bool in_one = hold.elsewhere_ns < kSeldom * hold.excess_ns();
    const bool rare = in_one && hold.ratio() >= kSevereRatio &&
                      time.busy_ns - hold.ns < kSeldom * time.all_ns &&
                      own_ns < time.all_ns / ranks;
    // A rank that goes on briefly may only be catching up, above all where the others often wait.
    const bool brief = hold.steps.count <= kBriefSteps;
    const bool holds_up =
        2 * held(hold.steps) > hold.steps.count &&
        (!brief || (in_one && held(widened_by(hold.steps, 2 * kSideSteps)) <= hold.steps.count));
    const bool open =
        hold.steps.first == ticks.front().step || hold.steps.end() > ticks.back().step;
    if (hold.steps.count == 1 || (open && !brief) || !(rare || holds_up)) continue;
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
