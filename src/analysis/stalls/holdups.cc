#include "analysis/stalls/holdups.h"

#include <algorithm>
#include <span>

#include "model/quantile.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

// A rank that only lags still ends its steps, and waits at least this long in each.
constexpr int64_t kLeastWaitNs = 1'000;
// Under this share of their usual work, ranks are held up. Under this share of a region's time,
// busy ticks are rare.
constexpr double kSeldom = 0.25;
// A lead of under this share of a tick is no part of the stall beside it.
constexpr double kLeastEdge = 0.1;
// What a rank does so often within so many ticks is its habit.
constexpr size_t kHabitTimes = 3;
constexpr uint64_t kHabitTicks = 32;

// The ranks of one list that were busy. A full list is a chance few of many, and counts as none.
// Nor are they few if they are all that still run.
struct Busy {
  Busy(const Tally& tally, int64_t whole_ns, uint32_t ranks)
      : others_ns(static_cast<int64_t>(tally.sum_ns)) {
    const auto end =
        std::ranges::find_if(tally.slowest(), [&](RankValue of) { return of.ns < whole_ns; });
    few = end != tally.slowest().end() && end - tally.slowest().begin() < ranks;
    if (few) entries = {tally.slowest().begin(), end};
    for (const RankValue& entry : entries) others_ns -= entry.ns;
    usual_ns = others_ns / std::max(ranks - std::ssize(entries), 1L);
  }

  bool has(uint32_t rank) const { return std::ranges::count(entries, rank, &RankValue::rank) > 0; }

  std::span<const RankValue> entries;
  int64_t others_ns;
  int64_t usual_ns;
  bool few;
};

// For how many ticks on end the rank is busy there at other times. `holds` are as joined() left
// them.
uint64_t habit_of(std::span<const Spell> holds, const Spell& hold) {
  const StepRange near =
      widened_by(hold.steps, std::max(kHabitTicks, 2 * kHabitTimes * hold.steps.count));
  std::vector<uint64_t> lengths(kHabitTimes);
  for (const int direction : {-1, 1}) {
    for (size_t i = &hold - holds.data() + direction;
         i < holds.size() && holds[i].who() == hold.who() && holds[i].steps.overlaps(near);
         i += direction)
      lengths.push_back(holds[i].steps.count);
  }
  std::ranges::sort(lengths, std::greater{});
  return lengths[kHabitTimes - 1];
}

}  // namespace

void Holdups::add(const query::Trace& trace, const query::Block& block, const Tallies& tallies) {
  for (size_t plane = 0; plane < tallies.planes(); ++plane) {
    const StepRange tick = {block.times[plane].step, 1};
    // The first of longer ticks may be half as long.
    const auto length_ns = static_cast<int64_t>(block.times[plane].wall_ns);
    const int64_t whole_ns = std::clamp(length_ns, block.tick_ns / 2, block.tick_ns) - kLeastWaitNs;
    const uint32_t running = trace.running_ranks(tick.first);
    const Busy in_all(tallies.total_work(plane), whole_ns, running);
    double waits_ns = 0;
    std::map<uint32_t, Spell> spells;
    Spell lead;
    for (size_t region = 0; region < tallies.regions(); ++region) {
      const Tally& tally = tallies.at(plane, region);
      if (block.shape.regions[region].kind == RegionKind::kWait) {
        waits_ns += static_cast<double>(tally.sum_ns);
        continue;
      }
      const Busy here(tally, whole_ns, running);
      RegionTime& time = regions_[block.columns[region]];
      time.all_ns += static_cast<double>(tally.sum_ns);
      time.busy_ns += static_cast<double>(tally.sum_ns - (here.few ? here.others_ns : 0));
      if (tally.max_ns() >= whole_ns) time.busy_ticks.push_back(tick);
      if (tally.max_ns() > 0 && running > 1) {
        const auto [rank, ns] = tally.slowest()[0];
        const int64_t others_ns = (static_cast<int64_t>(tally.sum_ns) - ns) / (running - 1);
        if (ns - others_ns > lead.excess_ns())
          lead = {tick, rank, block.columns[region], ns, others_ns};
      }
      // Samples may spread a stall over several functions. It is then named after the largest.
      for (const auto& [rank, ns] : tally.slowest()) {
        if ((!here.has(rank) && !in_all.has(rank)) || ns <= spells[rank].ns) continue;
        const int64_t usual_ns = std::min(here.usual_ns, ns);
        const int64_t elsewhere_ns =
            std::max(whole_ns + kLeastWaitNs - ns - in_all.usual_ns + usual_ns, 0L);
        spells[rank] = {tick, rank, block.columns[region], ns, usual_ns, elsewhere_ns};
      }
    }
    for (const auto& [rank, spell] : spells) {
      if (spell.ns > 0) busy_.push_back(spell);
    }
    // Ranks that have finished record nothing, and are not held up.
    ticks_[tick.first] = {whole_ns, (in_all.others_ns + 1) / (in_all.others_ns + 1 + waits_ns),
                          lead};
  }
}

Spell Holdups::with_edges(const Spell& hold) const {
  std::vector<Spell> parts = {hold};
  for (const uint64_t step : {hold.steps.first - 1, hold.steps.end()}) {
    const auto found = ticks_.find(step);
    if (found == ticks_.end()) continue;
    const Tick& tick = found->second;
    if (tick.lead.who() == hold.who() && tick.lead.excess_ns() > kLeastEdge * tick.whole_ns)
      parts.push_back(tick.lead);
  }
  return joined(std::move(parts))[0];
}

std::vector<Spell> Holdups::find(uint32_t ranks) {
  for (auto& [column, time] : regions_) {
    time.busy_ticks = merged(std::move(time.busy_ticks));
    std::ranges::sort(time.busy_ticks, std::greater{}, &StepRange::count);
  }
  const auto shares = mapped(ticks_, [](const auto& of) { return of.second.others_share; });
  const double held_share = kSeldom * quantile(shares, 0.75);
  const std::vector<Spell> holds = joined(busy_);
  std::vector<Spell> stalls;
  for (const Spell& hold : holds) {
    const auto [first, count] = hold.steps;
    const bool brief = count <= kBriefSteps;
    // While a program starts, nothing is usual yet.
    if (first < ticks_.begin()->first + kSideSteps || (!brief && !ticks_.contains(first + count)))
      continue;
    // A stretch of work is up to two ticks longer than those that it fills.
    const uint64_t habit = habit_of(holds, hold);
    const uint64_t least = 3 * habit / 2 + 2;
    const auto& [all_ns, busy_ns, stretches] = regions_.at(hold.column);
    const bool rare = busy_ns - hold.ns < kSeldom * all_ns;
    const bool stays = rare && hold.ns >= static_cast<int64_t>(least) * ticks_[first].whole_ns;
    // A rank that is late may only be doing what all do.
    const bool common = !rare && 2 * busy_ns > ranks * hold.ns &&
                        count < 2 * stretches[stretches.size() / 2].count + 2;
    size_t held = 0;
    for (uint64_t i = 0; i < count; ++i)
      held += ticks_[first + i].others_share < held_share ? 1 : 0;
    if (stays || (!brief && !common && count >= least && 2 * held > count)) {
      stalls.emplace_back(hold).usual_ns += (hold.ns - hold.usual_ns) * habit / count;
    } else if (rare && habit == 0 && held == count &&
               with_edges(hold).excess_ns() >= 2 * ticks_[first].whole_ns) {
      // It is as long as two ticks, but does not begin where one does.
      stalls.push_back(with_edges(hold));
    }
  }
  return stalls;
}

}  // namespace laggard::analysis
