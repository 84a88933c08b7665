#include "analysis/stalls/decoded_levels.h"

#include <algorithm>

#include "model/quantile.h"
#include "model/sequences.h"
#include "model/vectorised.h"
#include "query/parallel.h"
#include "summary/jumps.h"

namespace laggard::analysis {
namespace {

// A rank is at its lightest for this share of the time.
constexpr double kLightShare = 0.1;

// No step is longer than kMostLevelledNs.
LAGGARD_VECTORISED void take_levels(std::span<const int64_t> line, Level* __restrict levels) {
  for (size_t i = 0; i < line.size(); ++i) levels[i] = refine_level(rough_level_of(line[i]));
}

std::vector<DecodedLevels> split_by_group(const query::Trace& trace,
                                          std::span<const uint32_t> tiles) {
  std::vector<DecodedLevels> groups(trace.groups().size(), {{}, trace.groups().size() > 1, {}});
  for (const uint32_t tile : tiles) {
    const RankRange ranks = trace.tiling().ranks_of({0, tile});
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank)
      groups[trace.group_of(rank)].ranks.push_back(rank);
  }
  std::ranges::stable_sort(groups, std::greater{},
                           [](const DecodedLevels& of) { return of.ranks.size(); });
  std::vector<uint32_t>& largest = groups[0].ranks;
  for (; groups.size() > 1 && groups.back().ranks.size() < kLeastSample; groups.pop_back())
    append(largest, groups.back().ranks);
  std::ranges::sort(largest);
  return groups;
}

// That of the block which begins at plane `start`.
void decode_tile(const query::Trace& trace, std::span<const Plane> planes, size_t start,
                 uint32_t index, std::span<DecodedLevels> groups) {
  const RankRange tile = trace.tiling().ranks_of({0, index});
  std::vector<int64_t> step_ns(tile.count);
  std::vector<Level> levels(tile.count);
  const auto copy_line = [&](size_t row, size_t column, std::span<const int64_t> line) {
    const size_t plane = start + row;
    if (const auto steps = static_cast<int64_t>(planes[plane].steps.count); steps > 1) {
      std::ranges::transform(line, step_ns.begin(), [=](int64_t ns) { return ns / steps; });
      line = step_ns;
    }
    take_levels(line, levels.data());
    for (DecodedLevels& group : groups) {
      const auto first = std::ranges::lower_bound(group.ranks, tile.first);
      std::transform(
          first, std::ranges::lower_bound(group.ranks, tile.end()),
          group.columns[column].data() + plane * group.ranks.size() + (first - group.ranks.begin()),
          [&](uint32_t rank) { return levels[rank - tile.first]; });
    }
  };
  const query::BlockReader& reader = *planes[start].reader;
  reader.decode_lines(index, {trace.columns_of_kind(RegionKind::kWork)}, copy_line,
                      reader.block().shape.layers().back());
}

}  // namespace

std::vector<StepRange> planes_in(const query::Block& block) {
  if (block.cut() == query::Cut::kClock) return {};
  return block.shape.work_steps ? block.shape.single_steps() : block.shape.windows;
}

std::vector<Plane> open_planes(const query::Trace& trace, Range<size_t> blocks,
                               query::Attempts& attempts) {
  return flattened(query::parallel_map(blocks.count, [&](size_t i) {
    std::vector<Plane> planes;
    const size_t block = blocks.first + i;
    std::shared_ptr<const query::BlockReader> reader;
    if (!attempts.run([&] { reader = std::make_shared<query::BlockReader>(trace, block); }, block))
      return planes;
    for (const StepRange steps : planes_in(reader->block()))
      planes.push_back({steps, reader, block, planes.size()});
    return planes;
  }));
}

const Tally& Plane::tally(size_t column) const {
  const Summary& of = reader->summary();
  return reader->tally(reader->block().shape.work_steps ? of.steps : of.windows, row, column);
}

std::optional<int64_t> Plane::exact_ns(size_t column, uint32_t rank) const {
  const auto list = tally(column).slowest();
  const auto entry = std::ranges::find(list, rank, &RankValue::rank);
  return entry != list.end() ? std::optional(entry->ns) : std::nullopt;
}

double Plane::error_ns(size_t column, uint32_t rank) const {
  return exact_ns(column, rank) ? 0 : tolerance_ns(column);
}

double Plane::tolerance_ns(size_t column) const {
  if (reader->block().shape.work_steps) return reader->step_tolerance_ns(row, column).value_or(0);
  return static_cast<double>(reader->tolerance_ns(row, column)) / static_cast<double>(steps.count);
}

std::vector<double> DecodedLevels::swells_ns(size_t column,
                                             std::span<const size_t> stretches) const {
  std::vector<double> most_ns(stretches.back() + 1);
  std::vector<double> least_ns(most_ns.size(), INFINITY);
  for (size_t place = 0; place < ranks.size(); ++place) {
    std::vector<Level> lows(most_ns.size(), INT16_MAX);
    for (size_t plane = 0; const size_t own : stretches)
      lows[own] = std::min(lows[own], columns[column][plane++ * ranks.size() + place]);
    const double light_ns = ns_of(quantile(filtered(lows, std::identity()), kLightShare));
    for (size_t i = 0; i < lows.size(); ++i) {
      const double over_ns = std::max(ns_of(lows[i]) - light_ns, 0.0);
      most_ns[i] = std::max(most_ns[i], over_ns);
      least_ns[i] = std::min(least_ns[i], over_ns);
    }
  }
  std::ranges::transform(most_ns, least_ns, most_ns.begin(), std::minus{});
  return most_ns;
}

std::vector<DecodedLevels> decode_levels(const query::Trace& trace, std::span<const Plane> planes,
                                         std::span<const uint32_t> tiles,
                                         query::Attempts& attempts) {
  std::vector<DecodedLevels> groups = split_by_group(trace, tiles);
  const std::vector<size_t> work = trace.columns_of_kind(RegionKind::kWork);
  for (DecodedLevels& group : groups) {
    group.columns.resize(trace.regions().size());
    query::parallel_for(work.size(), [&](size_t i) {
      group.columns[work[i]].resize(planes.size() * group.ranks.size());
    });
  }
  query::parallel_for(planes.size() * tiles.size(), [&](size_t task) {
    const size_t plane = task / tiles.size();
    if (planes[plane].row != 0) return;
    attempts.run([&] { decode_tile(trace, planes, plane, tiles[task % tiles.size()], groups); },
                 planes[plane].block);
  });
  return groups;
}

}  // namespace laggard::analysis
