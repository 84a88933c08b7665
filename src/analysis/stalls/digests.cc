#include "analysis/stalls/digests.h"

#include <algorithm>

#include "model/quantile.h"
#include "query/parallel.h"
#include "summary/excursions.h"
#include "summary/stalls.h"

namespace laggard::analysis {
namespace {

// How far the region's sum stood above its median in the block. A tile without peers takes a step
// in which all ranks were slow for a stall.
double unseen_rise(const query::Block& block, const Summary& summary, const Stall& stall) {
  const Tiling& tiling = block.shape.tiling;
  if (has_peers(tiling, tiling.ranks_of({0, tiling.tile_of(stall.rank)}))) return 1;
  std::vector<double> sums_ns;
  double now_ns = 0;
  for (size_t plane = 0; plane < summary.windows.planes(); ++plane) {
    const StepRange window = block.shape.windows[plane];
    const double ns = static_cast<double>(summary.windows.at(plane, stall.region).sum_ns) /
                      static_cast<double>(window.count);
    if (ns > 0) sums_ns.push_back(ns);
    if (window.contains(stall.step)) now_ns = ns;
  }
  return std::max(now_ns / (quantile(std::move(sums_ns), 0.5) + 1), 1.0);
}

}  // namespace

void Digests::add(size_t index, const Summary& summary) {
  if (!blocks_.contains(index)) return;
  const query::Block& block = trace_.block(index);
  Digest& digest = digests_[index - blocks_.first];
  digest.read = true;
  digest.ticks = ticks_in(block, summary);
  digest.peaks.resize(trace_.regions().size());
  if (block.cut() == query::Cut::kClock) return;
  digest.overfull = summary.stalls_dropped;
  for (const Stall& stall : summary.stalls) {
    const double rise = unseen_rise(block, summary, stall);
    const Spell spell = {{stall.step, 1},
                         stall.rank,
                         block.columns[stall.region],
                         stall.ns,
                         static_cast<int64_t>(stall.usual_ns * rise),
                         stall.elsewhere_ns};
    if (rise == 1 || spell.ratio() >= kLikeness) digest.spells.push_back(spell);
  }

  const std::vector<StepRange>& windows = block.shape.windows;
  const StepRange whole = block.steps();
  const uint64_t depth = std::min(kSideSteps, whole.count - 1);
  for (size_t region = 0; region < block.columns.size(); ++region) {
    if (block.shape.regions[region].kind == RegionKind::kWait) continue;
    const uint32_t column = block.columns[region];
    for (size_t plane = 0; plane < windows.size(); ++plane) {
      const Tally& tally = summary.windows.at(plane, region);
      const StepRange window = windows[plane];
      const auto steps = static_cast<float>(window.count);
      digest.peaks[column].push_back(
          {static_cast<float>(tally.max_ns()) / steps,
           static_cast<float>(tally.slowest().back().ns) / steps,
           static_cast<float>(tally.sum_ns) / steps / static_cast<float>(trace_.ranks())});
      if (!window.contains(whole.first + depth) && !window.contains(whole.end() - 1 - depth))
        continue;
      for (const RankValue& entry : tally.slowest())
        digest.listed.push_back({window, entry.rank, column, entry.ns});
    }
  }
}

std::vector<Spell> Digests::spells() const {
  std::vector<Spell> spells;
  for (const Digest& of : digests_) spells.insert(spells.end(), of.spells.begin(), of.spells.end());
  return joined(std::move(spells));
}

Ticks Digests::ticks() const {
  Ticks all;
  for (const Digest& of : digests_) {
    all.ticks.insert(all.ticks.end(), of.ticks.ticks.begin(), of.ticks.ticks.end());
    for (const auto& [column, time] : of.ticks.regions) {
      all.regions[column].all_ns += time.all_ns;
      all.regions[column].busy_ns += time.busy_ns;
    }
  }
  return all;
}

Digests::Peak Digests::usual_peak(StepRange steps, size_t column) const {
  std::vector<Peak> peaks;
  for (const query::Window& window : trace_.windows(steps)) {
    if (!window.saved() || !has(window.block)) continue;
    const std::vector<Peak>& own = at(window.block).peaks[column];
    if (!own.empty() && own[window.plane].mean_ns > 0) peaks.push_back(own[window.plane]);
  }
  if (peaks.empty()) return {};
  const auto middle = peaks.begin() + std::ssize(peaks) / 2;
  std::ranges::nth_element(peaks, middle, {}, &Peak::slowest_ns);
  return *middle;
}

// Whether the spell may go on at `step`, in a block that its writer did not see. A mild one always
// may.
bool Digests::may_go_on(const Spell& spell, uint64_t step) const {
  const Range<size_t> block = trace_.blocks({step, 1});
  if (block.count == 0 || !has(block.first) || block.overlaps(trace_.blocks(spell.steps)))
    return false;
  return spell.ratio() < kLikeness ||
         std::ranges::any_of(at(block.first).listed, [&](const Spell& of) {
           return of.rank == spell.rank && of.column == spell.column &&
                  of.steps.overlaps(widened_by({step, 1}, kSideSteps)) &&
                  2 * of.per_step(of.ns) >= spell.per_step(spell.ns + spell.usual_ns);
         });
}

bool Digests::uphold(const Spell& spell) const {
  const StepRange steps = spell.steps;
  if (steps.count > kBriefSteps &&
      (steps.first == 0 || steps.end() >= trace_.steps() || steps.count > kLongestStallSteps))
    return false;
  if (steps.count <= kSideSteps)
    return !may_go_on(spell, steps.first - 1) && !may_go_on(spell, steps.end());
  return std::ranges::all_of(sides_of(steps), [&](StepRange side) {
    return spell.per_step(spell.ns) >= kLeastRise * usual_peak(side, spell.column).slowest_ns;
  });
}

std::vector<StepRange> Digests::leads() const {
  struct Lead {
    StepRange steps;
    double slowest_ns = 0;  // The excess of the slowest rank, and of the tenth.
    double tenth_ns = 0;
  };
  const auto leads_in = [&](size_t column) {
    std::vector<Lead> leads;
    for (size_t block = blocks_.first; block < blocks_.end(); ++block) {
      if (!has(block) || at(block).peaks[column].empty()) continue;
      const Peak usual =
          usual_peak(widened_by(trace_.block(block).steps(), kLongestStallSteps), column);
      for (size_t plane = 0; const Peak& peak : at(block).peaks[column]) {
        const StepRange window = trace_.block(block).shape.windows[plane++];
        const double usual_ns =
            usual.slowest_ns * std::max(peak.mean_ns / (usual.mean_ns + 1), 1.F);
        if (peak.slowest_ns <= kLeastRise * usual_ns) continue;
        if (leads.empty() || leads.back().steps.end() != window.first)
          leads.push_back({{window.first, 0}});
        leads.back().steps.count += window.count;
        leads.back().slowest_ns += (peak.slowest_ns - usual_ns) * window.count;
        leads.back().tenth_ns += std::max(peak.tenth_ns - usual_ns, 0.0) * window.count;
      }
    }
    return leads;
  };
  std::vector<Lead> leads;
  query::parallel_in_order(trace_.regions().size(), leads_in, [&](size_t, const auto& some) {
    std::ranges::copy_if(some, std::back_inserter(leads), [](const Lead& of) {
      return of.steps.count > kSideSteps || of.tenth_ns > 0;
    });
  });
  std::ranges::stable_sort(leads, std::greater{},
                           [](const Lead& of) { return of.slowest_ns + kSlowest * of.tenth_ns; });
  std::vector<StepRange> steps(leads.size());
  std::ranges::transform(leads, steps.begin(), &Lead::steps);
  return steps;
}

}  // namespace laggard::analysis
