#include "analysis/stalls/decoded_levels.h"

#include <algorithm>
#include <mutex>

#include "model/error.h"
#include "model/quantile.h"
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
  std::vector<DecodedLevels> groups(trace.groups().size());
  for (const uint32_t tile : tiles) {
    const RankRange ranks = trace.tiling().ranks_of({0, tile});
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank)
      groups[trace.group_of(rank)].ranks.push_back(rank);
  }
  std::ranges::stable_sort(groups, std::greater{},
                           [](const DecodedLevels& of) { return of.ranks.size(); });
  std::vector<uint32_t>& largest = groups[0].ranks;
  for (; groups.size() > 1 && groups.back().ranks.size() < kLeastSample; groups.pop_back())
    largest.insert(largest.end(), groups.back().ranks.begin(), groups.back().ranks.end());
  std::ranges::sort(largest);
  return groups;
}

void decode_tile(const WindowPlanes& planes, const WindowPlanes::Source& source, uint32_t index,
                 std::span<DecodedLevels> groups) {
  const RankRange tile = planes.trace().tiling().ranks_of({0, index});
  std::vector<int64_t> step_ns(tile.count);
  std::vector<Level> levels(tile.count);
  const auto copy_line = [&](size_t row, size_t column, std::span<const int64_t> line) {
    const size_t plane = source.first_plane + row;
    if (const auto steps = static_cast<int64_t>(planes.steps(plane).count); steps > 1) {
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
  source.reader->decode_lines(
      index, {planes.trace().columns_of_kind(RegionKind::kWork)}, copy_line,
      source.reader->block().shape.work_steps ? Layer::kWorkSteps : Layer::kWindows);
}

}  // namespace

std::vector<StepRange> planes_in(const query::Block& block) {
  if (block.cut() == query::Cut::kClock) return {};
  if (!block.shape.work_steps) return block.shape.windows;
  std::vector<StepRange> steps(block.times.size());
  std::ranges::transform(block.times, steps.begin(), [](const query::StepTime& of) {
    return StepRange{of.step, 1};
  });
  return steps;
}

WindowPlanes::WindowPlanes(const query::Trace& trace, Range<size_t> blocks,
                           std::vector<Unreadable>& unreadable)
    : trace_(trace), sources_(blocks.count) {
  std::mutex mutex;
  query::parallel_for(blocks.count, [&](size_t i) {
    try {
      sources_[i].reader = std::make_unique<query::BlockReader>(trace, blocks.first + i);
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      unreadable.push_back({trace.block(blocks.first + i).steps(), error.what()});
    }
  });
  std::erase_if(sources_, [](const Source& of) {
    return !of.reader || planes_in(of.reader->block()).empty();
  });
  for (Source& source : sources_) {
    source.first_plane = planes_.size();
    uint32_t plane = 0;
    for (const StepRange& steps : planes_in(source.reader->block()))
      planes_.push_back({steps, source.reader.get(), plane++});
  }
}

Range<size_t> WindowPlanes::planes_of(StepRange steps) const {
  const auto first = std::ranges::partition_point(
      planes_, [&](const Plane& of) { return of.steps.end() <= steps.first; });
  const auto end = std::partition_point(
      first, planes_.end(), [&](const Plane& of) { return of.steps.first < steps.end(); });
  return {static_cast<size_t>(first - planes_.begin()), static_cast<size_t>(end - first)};
}

const Tally& WindowPlanes::tally(size_t plane, size_t column) const {
  const auto& [steps, reader, row] = planes_[plane];
  const Summary& summary = reader->summary();
  return reader->tally(block(plane).shape.work_steps ? summary.steps : summary.windows, row,
                       column);
}

double WindowPlanes::error_ns(size_t plane, size_t column, uint32_t rank) const {
  const auto& [steps, reader, row] = planes_[plane];
  if (exact_ns(plane, column, rank)) return 0;
  if (block(plane).shape.work_steps) return reader->step_tolerance_ns(row, column).value_or(0);
  return static_cast<double>(reader->tolerance_ns(row, column)) / static_cast<double>(steps.count);
}

std::optional<int64_t> WindowPlanes::exact_ns(size_t plane, size_t column, uint32_t rank) const {
  const auto list = tally(plane, column).slowest();
  const auto entry = std::ranges::find(list, rank, &RankValue::rank);
  return entry != list.end() ? std::optional(entry->ns) : std::nullopt;
}

std::vector<double> DecodedLevels::swells_ns(size_t column, size_t width) const {
  const size_t count = std::max<size_t>(columns[column].size() / ranks.size() / width, 1);
  const size_t planes = std::min(width, columns[column].size() / ranks.size());
  std::vector<double> most_ns(count);
  std::vector<double> least_ns(count, INFINITY);
  std::vector<Level> lows(count);
  for (size_t place = 0; place < ranks.size(); ++place) {
    std::ranges::fill(lows, INT16_MAX);
    for (size_t plane = 0; plane < count * planes; ++plane)
      lows[plane / planes] =
          std::min(lows[plane / planes], columns[column][plane * ranks.size() + place]);
    std::vector<Level> ran = lows;
    std::erase(ran, 0);
    const double light_ns = ns_of(quantile(std::move(ran), kLightShare));
    for (size_t i = 0; i < count; ++i) {
      const double over_ns = std::max(ns_of(lows[i]) - light_ns, 0.0);
      most_ns[i] = std::max(most_ns[i], over_ns);
      least_ns[i] = std::min(least_ns[i], over_ns);
    }
  }
  std::ranges::transform(most_ns, least_ns, most_ns.begin(), std::minus{});
  return most_ns;
}

std::vector<DecodedLevels> decode_levels(const WindowPlanes& planes,
                                         std::span<const uint32_t> tiles,
                                         std::vector<Unreadable>& unreadable) {
  const std::vector<Region>& regions = planes.trace().regions();
  std::vector<DecodedLevels> groups = split_by_group(planes.trace(), tiles);
  for (DecodedLevels& group : groups) group.columns.resize(regions.size());
  query::parallel_for(regions.size(), [&](size_t column) {
    if (regions[column].kind == RegionKind::kWait) return;
    for (DecodedLevels& group : groups)
      group.columns[column].resize(planes.size() * group.ranks.size());
  });

  std::mutex mutex;
  query::parallel_for(planes.sources().size() * tiles.size(), [&](size_t task) {
    const WindowPlanes::Source& source = planes.sources()[task / tiles.size()];
    try {
      decode_tile(planes, source, tiles[task % tiles.size()], groups);
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      unreadable.push_back({source.reader->block().steps(), error.what()});
    }
  });
  return groups;
}

}  // namespace laggard::analysis
