#include "analysis/stalls/stored_spells.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "analysis/stalls/holdups.h"
#include "model/quantile.h"
#include "summary/stalls.h"

namespace laggard::analysis {
namespace {

// The whole run's mean has moved if it differs from the block's median by this ratio.
constexpr double kMovedMean = 1.15;
// A stall must still reach this ratio once its usual time has followed the mean.
constexpr double kLeastRatioLeft = 1.5;

// By how much the writer's usual time is too low. A tile without peers takes a step in which all
// ranks were slow for a stall. In a tick, a rank seems slow if the others have merely moved on.
double understatement(const query::Block& block, const Summary& summary, const Stall& stall) {
  const Tiling& tiling = block.shape.tiling;
  const bool peers = has_peers(tiling, tiling.ranks_of({0, tiling.tile_of(stall.rank)}));
  const Tallies* tallies = step_tallies(block, summary);
  if ((peers && block.cut() == query::Cut::kSteps) || tallies == nullptr) return 1;
  std::vector<double> sums;
  double now = 0;
  for (size_t plane = 0; plane < tallies->planes(); ++plane) {
    const auto sum = static_cast<double>(tallies->at(plane, stall.region).sum_ns);
    sums.push_back(sum);
    if (block.times[plane].step == stall.step) now = sum;
  }
  if (block.cut() == query::Cut::kClock && swings_between_ticks(sums)) return INFINITY;
  std::erase(sums, 0);
  for (const Stall& other :
       std::span(std::ranges::lower_bound(summary.stalls, stall.step, {}, &Stall::step),
                 std::ranges::upper_bound(summary.stalls, stall.step, {}, &Stall::step))) {
    if (other.region == stall.region) now -= static_cast<double>(other.ns - other.usual_ns);
  }
  const double rise = (now + 1) / (quantile(std::move(sums), 0.5) + 1);
  const double factor = peers ? 1 / rise : rise;
  return factor >= kMovedMean ? factor : 1;
}

}  // namespace

const Tallies* step_tallies(const query::Block& block, const Summary& summary) {
  if (!block.shape.widened()) return &summary.windows;
  return summary.steps.planes() > 0 ? &summary.steps : nullptr;
}

std::vector<Spell> spells_in(const query::Block& block, const Summary& summary) {
  std::vector<Spell> spells;
  for (const Stall& stall : summary.stalls) {
    const double factor = understatement(block, summary, stall);
    const double usual_ns = std::max<double>(stall.usual_ns, 1) * factor;
    if (factor > 1 && static_cast<double>(stall.ns) < kLeastRatioLeft * usual_ns) continue;
    spells.push_back({.steps = {stall.step, 1},
                      .rank = stall.rank,
                      .column = block.columns[stall.region],
                      .ns = stall.ns,
                      .usual_ns = static_cast<int64_t>(usual_ns),
                      .elsewhere_ns = stall.elsewhere_ns});
  }
  return join_spells(std::move(spells));
}

std::vector<Spell> join_spells(std::vector<Spell> spells) {
  std::ranges::sort(spells, {},
                    [](const Spell& of) { return std::tie(of.rank, of.column, of.steps.first); });
  std::vector<Spell> joined;
  for (const Spell& spell : spells) {
    if (joined.empty() || joined.back().rank != spell.rank ||
        joined.back().column != spell.column || joined.back().steps.end() != spell.steps.first) {
      joined.push_back(spell);
      continue;
    }
    Spell& whole = joined.back();
    whole.steps.count += spell.steps.count;
    whole.ns += spell.ns;
    whole.usual_ns += spell.usual_ns;
    whole.elsewhere_ns += spell.elsewhere_ns;
  }
  return joined;
}

BlockEnds::BlockEnds(const query::Block& block, const Summary& summary) {
  const Tallies* tallies = step_tallies(block, summary);
  if (tallies == nullptr || tallies->regions() == 0) return;
  const size_t last = tallies->planes() - 1;
  const size_t depth = std::min<size_t>(kLastingSteps, last);
  const std::array planes = {size_t{0}, depth, last, last - depth};
  listed_ = tallies->at(0, 0).listed;
  entries_.reserve(tallies->regions() * planes.size() * listed_);
  for (size_t region = 0; region < tallies->regions(); ++region) {
    for (const size_t plane : planes) {
      for (const RankValue& entry : tallies->at(plane, region).slowest())
        entries_.push_back({entry.rank, static_cast<float>(entry.ns)});
    }
  }
}

bool BlockEnds::allows_end_of(const Spell& spell, const query::Block& block) const {
  const std::optional<size_t> region = block.region_of(spell.column);
  if (!region) return true;
  const size_t first_plane = block.steps().first > spell.steps.first ? 0 : 2;
  bool known = listed_ > 0;
  for (size_t plane = first_plane; listed_ > 0 && plane < first_plane + 2; ++plane) {
    const auto list = std::span(entries_).subspan((4 * *region + plane) * listed_, listed_);
    const auto entry = std::ranges::find(list, spell.rank, &Entry::rank);
    if ((entry == list.end() ? list.back() : *entry).ns < spell.halfway_ns()) return true;
    known &= entry != list.end();
  }
  return !known && (spell.steps.count <= kBriefSteps ||
                    (spell.ratio() >= kSevereRatio && spell.steps.count <= kLastingSteps));
}

}  // namespace laggard::analysis
