#include "analysis/stalls/decoded_levels.h"

#include <algorithm>
#include <mutex>

#include "model/error.h"
#include "model/vectorised.h"
#include "query/parallel.h"
#include "summary/jumps.h"

namespace laggard::analysis {
namespace {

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
      const std::span ranks(std::ranges::lower_bound(group.ranks, tile.first),
                            std::ranges::lower_bound(group.ranks, tile.end()));
      Level* into = group.columns[column].data() + plane * group.ranks.size() +
                    (ranks.data() - group.ranks.data());
      if (ranks.size() == tile.count) {
        std::ranges::copy(levels, into);
      } else {
        for (const uint32_t rank : ranks) *into++ = levels[rank - tile.first];
      }
    }
  };
  source.reader->decode_lines(index, {planes.trace().columns_of_kind(RegionKind::kWork)},
                              copy_line);
}

}  // namespace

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
  std::erase_if(sources_, [](const Source& of) { return !of.reader; });
  for (Source& source : sources_) {
    source.first_plane = planes_.size();
    uint32_t plane = 0;
    for (const StepRange& steps : source.reader->block().shape.windows)
      planes_.push_back({steps, source.reader.get(), plane++});
  }
}

size_t WindowPlanes::plane_of(uint64_t step) const {
  return std::ranges::upper_bound(planes_, step, {},
                                  [](const Plane& of) { return of.steps.end(); }) -
         planes_.begin();
}

double WindowPlanes::tolerance_ns(size_t plane, size_t column) const {
  return static_cast<double>(reader(plane).tolerance_ns(planes_[plane].plane_in_block, column)) /
         static_cast<double>(steps(plane).count);
}

double WindowPlanes::ordinary_ns(size_t plane, size_t column) const {
  const query::BlockReader& of = reader(plane);
  const Tally& tally = of.tally(of.summary().windows, planes_[plane].plane_in_block, column);
  const auto slowest = tally.slowest().first(std::min(tally.listed, trace_.ranks() / 2));
  __int128 sum_ns = tally.sum_ns;
  for (const RankValue& entry : slowest) sum_ns -= entry.ns;
  return static_cast<double>(sum_ns) /
         static_cast<double>((trace_.ranks() - slowest.size()) * steps(plane).count);
}

std::optional<int64_t> WindowPlanes::exact_ns(size_t plane, size_t column, uint32_t rank) const {
  const query::BlockReader& of = reader(plane);
  const auto list = of.tally(of.summary().windows, planes_[plane].plane_in_block, column).slowest();
  const auto entry = std::ranges::find(list, rank, &RankValue::rank);
  return entry != list.end() ? std::optional(entry->ns) : std::nullopt;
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
