#include "analysis/stalls/digests.h"

#include <algorithm>

#include "model/quantile.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "summary/excursions.h"
#include "summary/stalls.h"

namespace laggard::analysis {
namespace {

// A lead of under this share of a step's work is not worth decoding a block.
constexpr double kLeastLeadShare = 0.25;

}  // namespace

void Digests::add(size_t index, const Summary& summary) {
  if (!blocks_.contains(index)) return;
  const query::Block& block = trace_.block(index);
  Digest& digest = digests_[index - blocks_.first];
  digest.columns.resize(trace_.regions().size());
  if (block.cut() == query::Cut::kClock) {
    const std::lock_guard lock(holdups_mutex_);
    return holdups_.add(trace_, block, block.shape.widened() ? summary.steps : summary.windows);
  }
  digest.overfull = summary.stalls_dropped;
  for (const Stall& of : summary.stalls) {
    const uint32_t column = block.columns[of.region];
    digest.columns[column].spells.push_back(
        {{of.step, 1}, of.rank, column, of.ns, of.usual_ns, of.elsewhere_ns, true, true});
  }

  digest.planes = summary.steps.planes() > 0 ? block.shape.single_steps() : block.shape.windows;
  digest.work_ns = static_cast<double>(summary.finest().total_work(0).sum_ns) / trace_.ranks() /
                   digest.planes[0].count;
  const StepRange whole = block.steps();
  const uint64_t depth = std::min(kSideSteps, whole.count - 1);
  for (size_t region = 0; region < block.columns.size(); ++region) {
    if (block.shape.regions[region].kind == RegionKind::kWait) continue;
    const uint32_t column = block.columns[region];
    for (size_t plane = 0; const StepRange window : digest.planes) {
      const Tally& tally = summary.finest().at(plane++, region);
      const auto steps = static_cast<float>(window.count);
      digest.columns[column].peaks.push_back(
          {static_cast<float>(tally.max_ns()) / steps,
           static_cast<float>(tally.slowest().back().ns) / steps,
           static_cast<float>(tally.sum_ns) / steps / static_cast<float>(trace_.ranks())});
      if (!window.contains(whole.first + depth) && !window.contains(whole.end() - 1 - depth))
        continue;
      for (const RankValue& entry : tally.slowest())
        digest.columns[column].listed.push_back({window, entry.rank, column, entry.ns});
    }
  }
}

std::vector<Spell> Digests::spells() const {
  return flattened(query::parallel_map(trace_.regions().size(), [&](size_t column) {
    std::vector<Spell> spells;
    for (const Digest& of : digests_) {
      if (!of.columns.empty()) append(spells, of.columns[column].spells);
    }
    spells = joined(std::move(spells));
    std::vector<Spell> upheld;
    for (size_t first = 0, end = 0; first < spells.size(); first = end) {
      // A gap may have cut one spell into several.
      const auto goes_on = [&](const Spell& last, const Spell& next) {
        return last.rank == next.rank &&
               std::ranges::none_of(
                   trace_.windows({last.steps.end(), next.steps.first - last.steps.end()}),
                   &query::Window::saved);
      };
      for (end = first + 1; end < spells.size() && goes_on(spells[end - 1], spells[end]);) ++end;
      const uint64_t from = spells[first].steps.first;
      for (const Spell& spell : std::span(spells).subspan(first, end - first)) {
        if (uphold(spell, {from, spells[end - 1].steps.end() - from})) upheld.push_back(spell);
      }
    }
    return upheld;
  }));
}

StepRange Digests::plane_with(uint64_t step) const {
  const std::vector<StepRange>& planes = at(trace_.blocks({step, 1}).first).planes;
  return *std::ranges::upper_bound(planes, step, {}, &StepRange::end);
}

Digests::Peak Digests::usual_peak(StepRange steps, size_t column, double share) const {
  std::vector<Peak> peaks;
  const Range<size_t> blocks = trace_.blocks(steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    if (!has(block)) continue;
    for (size_t plane = 0; const Peak& peak : at(block).columns[column].peaks) {
      const uint64_t count = at(block).planes[plane++].within(steps).count;
      if (peak.mean_ns > 0) peaks.insert(peaks.end(), count, peak);
    }
  }
  return quantile(std::move(peaks), share);
}

// Whether the spell may go on at `step`, in a block that its writer did not see. A mild one always
// may.
bool Digests::may_go_on(const Spell& spell, uint64_t step) const {
  const Range<size_t> block = trace_.blocks({step, 1});
  if (block.count == 0 || !has(block.first) ||
      trace_.block(block.first).steps().overlaps(spell.steps))
    return false;
  return spell.ratio() < kLikeness ||
         std::ranges::any_of(at(block.first).columns[spell.column].listed, [&](const Spell& of) {
           return of.rank == spell.rank && of.steps.overlaps(widened_by({step, 1}, kSideSteps)) &&
                  2 * of.per_step(of.ns) >= spell.per_step(spell.ns + spell.usual_ns);
         });
}

bool Digests::uphold(const Spell& spell, StepRange steps) const {
  const Tiling& tiling = trace_.tiling();
  // A tile without peers takes a step in which all ranks were slow for a stall.
  if (!has_peers(tiling, tiling.ranks_of({0, tiling.tile_of(spell.rank)})) &&
      spell.ratio() * usual_peak(widened_by(steps, kBlockSteps), spell.column, 0.5).mean_ns <
          kLeastRise * usual_peak(steps, spell.column, 0.5).mean_ns)
    return false;
  if (steps.count <= kBriefSteps)
    return !may_go_on(spell, steps.first - 1) && !may_go_on(spell, steps.end());
  // The writer saw all of this one, and both of its sides.
  const StepRange block = trace_.block(trace_.blocks(steps).first).steps();
  if (steps.count <= kSideSteps && spell.ratio() >= kSevereRatio &&
      steps.first >= block.first + kBriefSteps && steps.end() + kBriefSteps <= block.end()) {
    // But it passes over steps that were slow for all.
    const auto falls_in = [&](StepRange side) {
      return spell.falls_to(usual_peak(side, spell.column, 0.5).mean_ns);
    };
    return falls_in(widened_by(steps, kSoonSteps).within({0, steps.first})) &&
           falls_in({steps.end(), kSoonSteps});
  }
  const auto tops = [&](StepRange side) {
    const double slowest_ns = usual_peak(side, spell.column, 0.5).slowest_ns;
    return slowest_ns > 0 && spell.per_step(spell.ns) >= kLeastRise * slowest_ns;
  };
  // The list of a window that holds the spell says nothing of the steps beside it.
  const StepRange own = spanning(plane_with(steps.first), plane_with(steps.end() - 1));
  const StepRange before = widened_by(own, kSideSteps).within({0, own.first});
  return steps.count <= kLongestStallSteps &&
         (own.end() < trace_.steps() ? tops({own.end(), kSideSteps}) : steps.end() < own.end()) &&
         (is_start_up(steps, trace_.steps()) || (own.first > 0 ? tops(before) : steps.first > 0));
}

std::vector<Lead> Digests::leads() const {
  const auto leads_in = [&](size_t column) {
    std::vector<Lead> leads;
    for (size_t block = blocks_.first; block < blocks_.end(); ++block) {
      if (!has(block) || at(block).columns[column].peaks.empty()) continue;
      const Peak usual =
          usual_peak(widened_by(trace_.block(block).steps(), kLongestStallSteps), column, 0.5);
      for (size_t plane = 0; const Peak& peak : at(block).columns[column].peaks) {
        const StepRange steps = at(block).planes[plane++];
        const double usual_ns =
            usual.slowest_ns * std::max(peak.mean_ns / (usual.mean_ns + 1), 1.F);
        if (peak.slowest_ns <= kLikeness * usual_ns) continue;
        if (leads.empty() || leads.back().steps.end() != steps.first)
          leads.push_back({{steps.first, 0}});
        auto& [lead, excess_ns] = leads.back();
        lead.count += steps.count;
        excess_ns += kSlowest * std::max(peak.tenth_ns - usual_ns, 0.0) * steps.count;
        if (lead.count > kBriefSteps) excess_ns += (peak.slowest_ns - usual_ns) * steps.count;
      }
    }
    std::erase_if(leads, [&](const Lead& of) {
      return of.excess_ns < kLeastLeadShare * at(trace_.blocks(of.steps).first).work_ns;
    });
    return leads;
  };
  std::vector<Lead> leads = flattened(query::parallel_map(trace_.regions().size(), leads_in));
  std::ranges::stable_sort(leads, std::greater{}, &Lead::excess_ns);
  return leads;
}

}  // namespace laggard::analysis
