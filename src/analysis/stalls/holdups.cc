#include "analysis/stalls/holdups.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "model/quantile.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

// A rank is busy from this share of a tick, and the others are held up under this share of their
// usual work.
constexpr double kBusyShare = 0.8;
constexpr double kHeldShare = 0.5;

Tick::Busy busy_rank(const query::Block& block, const Tallies& tallies, size_t plane,
                     RankValue work) {
  Tick::Busy busy = {.rank = work.rank, .excess_ns = work.ns};
  for (size_t region = 0; region < tallies.regions(); ++region) {
    if (block.shape.regions[region].kind == RegionKind::kWait) continue;
    for (const RankValue& entry : tallies.at(plane, region).slowest()) {
      if (entry.rank == work.rank && entry.ns > 0)
        busy.columns_ns[block.columns[region]] = entry.ns;
    }
  }
  return busy;
}

// Consecutive ticks in which one rank was busy and the others were held up.
struct Hold {
  uint32_t rank = 0;
  std::vector<const Tick::Busy*> parts{};
  StepRange ticks{};
  int64_t excess_ns = 0;
  bool to_blame = false;  // The others went on when it was done.
};

// `routine_ns` of the hold's excess are usual for its rank.
std::optional<Spell> spell_of(const Hold& hold, int64_t routine_ns) {
  std::map<uint32_t, std::pair<int64_t, uint64_t>> columns;  // Each one's time, and its ticks.
  for (const Tick::Busy* busy : hold.parts) {
    for (const auto& [column, ns] : busy->columns_ns)
      columns[column] = {columns[column].first + ns, columns[column].second + 1};
  }
  if (columns.empty()) return std::nullopt;
  const auto& [column, share] =
      *std::ranges::max_element(columns, {}, &decltype(columns)::value_type::second);
  const int64_t excess_ns = hold.excess_ns - routine_ns;
  const int64_t here_ns = std::min(excess_ns, share.first);
  return Spell{hold.ticks,
               hold.rank,
               column,
               share.first,
               share.first - here_ns,
               excess_ns - here_ns,
               share.second == hold.ticks.count};
}

// By rank and tick.
std::vector<Hold> holds_in(std::span<const Tick> ticks) {
  std::vector<double> shares(ticks.size());
  std::ranges::transform(ticks, shares.begin(), &Tick::others_share);
  const double held_share = kHeldShare * quantile(std::move(shares), 0.75);
  const auto held_among = [&](Range<size_t> places) -> size_t {
    places = places.within({0, ticks.size()});
    return std::ranges::count_if(ticks.subspan(std::min(places.first, ticks.size()), places.count),
                                 [&](const Tick& of) { return of.others_share < held_share; });
  };
  std::map<uint32_t, std::vector<Hold>> by_rank;
  for (size_t i = 0; i < ticks.size(); ++i) {
    const Tick& tick = ticks[i];
    if (tick.others_share >= held_share) continue;
    for (const Tick::Busy& busy : tick.busy) {
      std::vector<Hold>& own = by_rank[busy.rank];
      if (own.empty() || own.back().ticks.end() != tick.step)
        own.push_back({.rank = busy.rank, .ticks = {tick.step, 0}});
      Hold& hold = own.back();
      hold.parts.push_back(&busy);
      ++hold.ticks.count;
      hold.excess_ns += busy.excess_ns;
      // A full list is a chance few of many. And where the others often run out of work, a rank
      // that goes on briefly may only be catching up.
      hold.to_blame = tick.busy.size() < kSlowest && held_among({i + 1, 2}) < 2 &&
                      (hold.ticks.count > kBriefSteps ||
                       held_among(widened_by({i, 1}, 2 * kSideSteps)) == hold.ticks.count);
    }
  }
  std::vector<Hold> holds;
  for (auto& [rank, own] : by_rank) std::ranges::move(own, std::back_inserter(holds));
  return holds;
}

// How far the rank stood above the others in the median tick on one side of its hold.
int64_t excess_beside(std::span<const Tick> ticks, const Hold& hold, StepRange side) {
  std::vector<int64_t> excess_ns;
  for (auto tick = std::ranges::lower_bound(ticks, side.first, {}, &Tick::step);
       tick != ticks.end() && tick->step < side.end(); ++tick) {
    const auto busy = std::ranges::find(tick->busy, hold.rank, &Tick::Busy::rank);
    excess_ns.push_back(busy != tick->busy.end() ? busy->excess_ns : 0);
  }
  return quantile(std::move(excess_ns), 0.5);
}

}  // namespace

std::vector<Tick> ticks_in(const query::Block& block, const Summary& summary) {
  const Tallies& tallies = block.shape.widened() ? summary.steps : summary.windows;
  if (block.cut() != query::Cut::kClock) return {};
  std::vector<Tick> ticks(tallies.planes());
  for (size_t plane = 0; plane < ticks.size(); ++plane) {
    Tick& tick = ticks[plane];
    tick.step = block.times[plane].step;
    auto others_ns = static_cast<double>(tallies.total_work(plane).sum_ns);
    double recorded_ns = 1;
    for (size_t region = 0; region < tallies.regions(); ++region)
      recorded_ns += static_cast<double>(tallies.at(plane, region).sum_ns);
    for (const RankValue& entry : tallies.total_work(plane).slowest()) {
      // One rank is left to stand for the others.
      if (static_cast<double>(entry.ns) < kBusyShare * static_cast<double>(block.tick_ns) ||
          tick.busy.size() + 1 == block.shape.tiling.ranks)
        break;
      tick.busy.push_back(busy_rank(block, tallies, plane, entry));
      others_ns -= static_cast<double>(entry.ns);
      recorded_ns -= static_cast<double>(entry.ns);
    }
    // Ranks that have finished record nothing, and are not held up.
    tick.others_share = (others_ns + 1) / recorded_ns;
    for (Tick::Busy& busy : tick.busy)
      busy.excess_ns -= std::llround(tick.others_share * block.tick_ns);
  }
  return ticks;
}

// A heavy rank holds the others up all the time, or in step after step. So a hold is a stall only
// if it is far more than its rank does beside it, and in its holds before and after.
std::vector<Spell> find_holdups(std::span<const Tick> ticks) {
  const std::vector<Hold> holds = holds_in(ticks);
  std::vector<Spell> spells;
  for (size_t i = 0; i < holds.size(); ++i) {
    const Hold& hold = holds[i];
    const StepRange around = widened_by(hold.ticks, kSideSteps * (hold.ticks.count + 1));
    int64_t routine_ns = 0;
    for (const size_t other : {i - 1, i + 1}) {
      if (other < holds.size() && holds[other].rank == hold.rank &&
          holds[other].ticks.overlaps(around))
        routine_ns = std::max(routine_ns, holds[other].excess_ns);
    }
    int64_t beside_ns = 0;
    for (const StepRange side : sides_of(hold.ticks))
      beside_ns = std::max<int64_t>(beside_ns, excess_beside(ticks, hold, side) * hold.ticks.count);
    if (!hold.to_blame ||
        hold.excess_ns < std::max(kSevereRatio * routine_ns, kLikeness * beside_ns))
      continue;
    if (const std::optional<Spell> spell = spell_of(hold, std::max(routine_ns, beside_ns)))
      spells.push_back(*spell);
  }
  return spells;
}

}  // namespace laggard::analysis
