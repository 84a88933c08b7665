#include "analysis/stalls/holdups.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/stalls/stored_spells.h"
#include "model/quantile.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

// A rank is busy from this share of a tick, and the others are held up under this share of their
// usual work.
constexpr double kBusyShare = 0.8;
constexpr double kHeldShare = 0.5;
// If ranks are held up in more than this share of the ticks, and this often, then that is how the
// program runs, and only a far longer holdup than most is a stall.
constexpr double kRoutineShare = 0.05;
constexpr size_t kRoutineHoldups = 8;
constexpr double kRoutineQuantile = 0.75;
// A region swings if it is absent, or changes by this ratio, in this share of the ticks.
constexpr double kSwingRatio = 1.3;
constexpr double kSwingShare = 0.2;

Tick::Busy busy_rank(const query::Block& block, const Tallies& tallies, size_t plane,
                     RankValue work) {
  Tick::Busy busy = {.rank = work.rank, .work_ns = work.ns};
  for (size_t region = 0; region < tallies.regions(); ++region) {
    if (block.shape.regions[region].kind == RegionKind::kWait) continue;
    for (const RankValue& entry : tallies.at(plane, region).slowest()) {
      if (entry.rank != work.rank) continue;
      Tick::Part& least = *std::ranges::min_element(busy.parts, {}, &Tick::Part::ns);
      if (entry.ns > least.ns) least = {block.columns[region], entry.ns};
    }
  }
  return busy;
}

// The spell of a rank that was busy in the holdup's last tick, back to where it was not.
Spell spell_of(std::span<const Tick> holdup, uint32_t rank) {
  struct Share {
    int64_t ns = 0;
    uint64_t ticks = 0;
  };
  std::map<uint32_t, Share> shares;
  double excess_ns = 0;
  Spell spell = {.steps = {holdup.back().step + 1, 0}, .rank = rank};
  for (auto tick = holdup.rbegin(); tick != holdup.rend(); ++tick) {
    const auto busy = std::ranges::find(tick->busy, rank, &Tick::Busy::rank);
    if (busy == tick->busy.end()) break;
    spell.steps = {tick->step, spell.steps.count + 1};
    for (const Tick::Part& part : busy->parts) {
      shares[part.column].ns += part.ns;
      shares[part.column].ticks += part.ns > 0 ? 1 : 0;
    }
    excess_ns += static_cast<double>(busy->work_ns) - tick->others_ns;
  }
  const auto& [column, share] =
      *std::ranges::max_element(shares, {}, [](const auto& of) { return of.second.ns; });
  spell.column = column;
  spell.ns = share.ns;
  spell.exact = share.ticks == spell.steps.count;
  spell.usual_ns = std::max<int64_t>(spell.ns - std::llround(excess_ns), 0);
  spell.elsewhere_ns = std::max<int64_t>(std::llround(excess_ns) - spell.ns, 0);
  return spell;
}

}  // namespace

std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary) {
  const Tallies* tallies = step_tallies(block, summary);
  if (block.cut() != query::Cut::kClock || tallies == nullptr) return {};
  std::vector<Tick> ticks(tallies->planes());
  for (size_t plane = 0; plane < ticks.size(); ++plane) {
    Tick& tick = ticks[plane];
    tick.step = block.times[plane].step;
    auto others_ns = static_cast<double>(tallies->total_work(plane).sum_ns);
    for (const RankValue& entry : tallies->total_work(plane).slowest()) {
      // One rank is left to stand for the others.
      if (static_cast<double>(entry.ns) < kBusyShare * static_cast<double>(block.tick_ns) ||
          tick.busy.size() + 1 == block.shape.tiling.ranks)
        break;
      tick.busy.push_back(busy_rank(block, *tallies, plane, entry));
      others_ns -= static_cast<double>(entry.ns);
    }
    tick.others_ns = others_ns / static_cast<double>(block.shape.tiling.ranks - tick.busy.size());
  }
  return ticks;
}

bool swings_between_ticks(std::span<const double> ns) {
  size_t swings = 0;
  for (size_t i = 1; i < ns.size(); ++i)
    swings += std::max(ns[i], ns[i - 1]) >= kSwingRatio * std::min(ns[i], ns[i - 1]) ? 1 : 0;
  return static_cast<double>(swings) > kSwingShare * static_cast<double>(ns.size());
}

std::vector<Spell> find_holdups(std::span<const Tick> ticks) {
  std::vector<double> others_ns(ticks.size());
  std::ranges::transform(ticks, others_ns.begin(), &Tick::others_ns);
  const double usual_ns = quantile(std::move(others_ns), kRoutineQuantile);
  const auto held = [&](const Tick& tick) {
    return !tick.busy.empty() && tick.others_ns < kHeldShare * usual_ns;
  };

  std::vector<Spell> spells;
  std::vector<int64_t> sizes_ns;
  size_t held_ticks = 0;
  for (size_t first = 0, end = 1; first < ticks.size(); first = end++) {
    if (!held(ticks[first])) continue;
    while (end < ticks.size() && held(ticks[end]) && ticks[end].step == ticks[end - 1].step + 1)
      ++end;
    held_ticks += end - first;
    sizes_ns.push_back(0);
    // The others go on when the last busy rank is done, so that one is to blame.
    for (const Tick::Busy& busy : ticks[end - 1].busy) {
      if (busy.parts[0].ns == 0) continue;  // No list says where it was.
      spells.push_back(spell_of(ticks.subspan(first, end - first), busy.rank));
      sizes_ns.back() = std::max(sizes_ns.back(), spells.back().excess_ns());
    }
  }
  if (sizes_ns.size() < kRoutineHoldups ||
      static_cast<double>(held_ticks) < kRoutineShare * static_cast<double>(ticks.size()))
    return spells;

  const int64_t routine_ns = quantile(std::move(sizes_ns), kRoutineQuantile);
  std::erase_if(spells, [&](const Spell& of) {
    return static_cast<double>(of.excess_ns()) < kSevereRatio * static_cast<double>(routine_ns);
  });
  for (Spell& spell : spells) {
    const int64_t here_ns = std::min(routine_ns, spell.ns - spell.usual_ns);
    spell.usual_ns += here_ns;
    spell.elsewhere_ns -= routine_ns - here_ns;
  }
  return spells;
}

}  // namespace laggard::analysis
