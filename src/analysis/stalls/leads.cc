#include "analysis/stalls/leads.h"

#include <algorithm>

#include "analysis/stalls/spell.h"
#include "model/quantile.h"
#include "query/parallel.h"
#include "summary/excursions.h"

namespace laggard::analysis {
namespace {

using Peak = BlockPeaks::Peak;

// A peak is compared with the median of the blocks this far on each side.
constexpr size_t kNearbyBlocks = 2;
// It must have risen by this ratio, and by this much more than the mean has.
constexpr double kLeastRise = 1.6;
constexpr double kLeastRiseOverMean = 1.1;
// And by this share of a step's work, in one step and in all of a region's steps in the block.
constexpr double kLeastShare = 0.03;
constexpr double kLeastSumShare = 0.15;

struct Lead {
  Range<size_t> blocks;
  double excess_ns = 0;
};

std::span<const Peak> peaks_of(const BlockPeaks& block, size_t column) {
  return column < block.columns.size() ? std::span(block.columns[column]) : std::span<const Peak>();
}

Lead lead_in(const query::Trace& trace, size_t first_block, std::span<const BlockPeaks> peaks,
             size_t index) {
  const std::vector<StepRange>& windows = trace.block(first_block + index).shape.windows;
  uint64_t first = UINT64_MAX;
  uint64_t end = 0;
  double excess_ns = 0;
  for (size_t column = 0; column < peaks[index].columns.size(); ++column) {
    std::vector<float> slowest_ns;
    std::vector<float> means_ns;
    for (size_t near = index - std::min(index, kNearbyBlocks);
         near < std::min(index + kNearbyBlocks + 1, peaks.size()); ++near) {
      for (const Peak& peak : peaks_of(peaks[near], column)) {
        if (peak.mean_ns == 0) continue;
        slowest_ns.push_back(peak.slowest_ns);
        means_ns.push_back(peak.mean_ns);
      }
    }
    const Peak usual = {quantile(std::move(slowest_ns), 0.5), quantile(std::move(means_ns), 0.5)};
    std::vector<StepRange> risen;
    double sum_ns = 0;
    for (size_t row = 0; row < peaks[index].columns[column].size(); ++row) {
      const Peak& peak = peaks[index].columns[column][row];
      const double excess = peak.slowest_ns - usual.slowest_ns;
      if (peak.slowest_ns <= kLeastRise * usual.slowest_ns ||
          excess < kLeastShare * peaks[index].work_ns ||
          peak.slowest_ns * usual.mean_ns < kLeastRiseOverMean * usual.slowest_ns * peak.mean_ns)
        continue;
      sum_ns += excess * static_cast<double>(windows[row].count);
      risen.push_back(windows[row]);
    }
    if (risen.empty() || sum_ns < kLeastSumShare * peaks[index].work_ns) continue;
    excess_ns += sum_ns;
    first = std::min(first, risen[0].first - std::min(risen[0].first, kLastingSteps));
    end = std::max(end, risen.back().end() + kLastingSteps);
  }
  return {end > 0 ? trace.blocks({first, end - first}) : Range<size_t>{}, excess_ns};
}

}  // namespace

BlockPeaks::BlockPeaks(const query::Trace& trace, const query::Block& block, const Summary& summary)
    : columns(trace.regions().size()) {
  const auto ranks = static_cast<float>(trace.ranks());
  for (size_t row = 0; row < block.shape.windows.size(); ++row) {
    const StepRange window = block.shape.windows[row];
    const auto steps = static_cast<float>(window.count);
    const std::span stalls(
        std::ranges::lower_bound(summary.stalls, window.first, {}, &Stall::step),
        std::ranges::lower_bound(summary.stalls, window.end(), {}, &Stall::step));
    for (size_t region = 0; region < block.columns.size(); ++region) {
      if (block.shape.regions[region].kind == RegionKind::kWait) continue;
      const Tally& tally = summary.windows.at(row, region);
      const auto unexplained = [&](const RankValue& entry) {
        return std::ranges::find(stalls, entry.rank, &Stall::rank) == stalls.end();
      };
      // If all ten stalled, so may any number of others have.
      const auto list = tally.slowest();
      const RankValue slowest = *std::find_if(list.begin(), list.end() - 1, unexplained);
      columns[block.columns[region]].push_back({static_cast<float>(slowest.ns) / steps,
                                                static_cast<float>(tally.sum_ns) / ranks / steps});
    }
    work_ns += static_cast<float>(summary.windows.total_work(row).sum_ns) / ranks;
  }
  work_ns /= static_cast<float>(block.shape.saved_steps());
}

std::vector<Range<size_t>> find_leads(const query::Trace& trace, size_t first_block,
                                      std::span<const BlockPeaks> peaks) {
  std::vector<Lead> of_block(peaks.size());
  query::parallel_for(peaks.size(),
                      [&](size_t i) { of_block[i] = lead_in(trace, first_block, peaks, i); });
  // A spell may span a few blocks.
  constexpr size_t kMostBlocks = kLongestStallSteps / kBlockSteps + 2;
  std::vector<Lead> leads;
  for (const Lead& lead : of_block) {
    if (lead.blocks.count == 0) continue;
    if (leads.empty() || !leads.back().blocks.overlaps(lead.blocks) ||
        lead.blocks.end() - leads.back().blocks.first > kMostBlocks) {
      leads.push_back(lead);
      continue;
    }
    Lead& joined = leads.back();
    joined.blocks.count = std::max(joined.blocks.end(), lead.blocks.end()) - joined.blocks.first;
    joined.excess_ns += lead.excess_ns;
  }
  std::ranges::stable_sort(leads, std::greater{}, &Lead::excess_ns);
  std::vector<Range<size_t>> blocks(leads.size());
  std::ranges::transform(leads, blocks.begin(), &Lead::blocks);
  return blocks;
}

}  // namespace laggard::analysis
