#include "analysis/stalls/decoded_levels.h"

#include <algorithm>

#include "analysis/stalls/spell.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "model/vectorised.h"
#include "query/parallel.h"
#include "query/step_shares.h"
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
  std::vector<Level> levels(tile.count);
  const auto copy_line = [&](size_t row, size_t column, std::span<const int64_t> line) {
    const size_t plane = start + row;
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
  const query::TileSelection work = {trace.columns_of_kind(RegionKind::kWork)};
  if (!reader.block().shape.widened() || reader.block().shape.step_lists)
    return query::decode_steps(reader, index, work, copy_line);
  // Without the steps' lists nothing bounds a single step, so each gets its window's mean.
  reader.decode_lines(index, work, [&](size_t plane, size_t column, std::span<const int64_t> line) {
    const query::Window window = reader.block().window(plane);
    const auto means =
        mapped(line, [&](int64_t ns) { return ns / static_cast<int64_t>(window.steps.count); });
    for (size_t i = 0; i < window.steps.count; ++i) copy_line(window.step_plane + i, column, means);
  });
}

}  // namespace

bool shows_steps(const query::Block& block) {
  return block.cut() == query::Cut::kSteps && !block.shape.wide();
}

std::vector<Plane> open_planes(const query::Trace& trace, Range<size_t> blocks,
                               query::Attempts& attempts) {
  return flattened(query::parallel_map(blocks.count, [&](size_t i) {
    std::vector<Plane> planes;
    const size_t block = blocks.first + i;
    std::shared_ptr<const query::BlockReader> reader;
    if (!shows_steps(trace.block(block)) ||
        !attempts.run([&] { reader = std::make_shared<query::BlockReader>(trace, block); }, block))
      return planes;
    for (const query::StepTime& time : reader->block().times)
      planes.push_back(
          {time.step, reader, block, planes.size(), reader->block().window_of_step(planes.size())});
    return planes;
  }));
}

const Tally& Plane::tally(size_t column) const {
  return reader->tally(reader->summary().finest(),
                       reader->summary().steps.planes() > 0 ? row : window.plane, column);
}

std::optional<int64_t> Plane::exact_ns(size_t column, uint32_t rank) const {
  if (!has_lists()) return std::nullopt;
  const auto list = tally(column).slowest();
  const auto entry = std::ranges::find(list, rank, &RankValue::rank);
  return entry != list.end() ? std::optional(entry->ns) : std::nullopt;
}

std::optional<double> Plane::tolerance_ns(size_t column) const {
  return reader->step_tolerance_ns(row, column);
}

double Plane::mean_tolerance_ns(size_t column) const {
  return tolerance_ns(column).value_or(1.0 * reader->tolerance_ns(window.plane, column) /
                                       window.steps.count);
}

double Plane::most_ns(size_t column, uint32_t rank, double ns) const {
  if (exact_ns(column, rank)) return ns;
  const auto tenth_ns = per_step(tally(column).slowest().back().ns);
  if (!has_lists()) return std::max(ns + mean_tolerance_ns(column), tenth_ns);
  return std::max(ns, std::min(ns + tolerance_ns(column).value_or(INFINITY), tenth_ns));
}

// Each level becomes the highest that its rank keeps up for more than kBriefSteps around it.
std::vector<Level> DecodedLevels::without_spikes(size_t column) const {
  const std::span<const Level> all = columns[column];
  const size_t width = ranks.size();
  std::vector<Level> calm(all.size());
  std::vector<Level> kept(width);
  for (size_t first = 0; first + kBriefSteps * width < all.size(); first += width) {
    std::ranges::fill(kept, INT16_MAX);
    for (size_t i = 0; i <= kBriefSteps; ++i) lower_to(&all[first + i * width], kept);
    for (size_t i = 0; i <= kBriefSteps; ++i)
      raise_to(kept.data(), {&calm[first + i * width], width});
  }
  return calm;
}

std::vector<double> DecodedLevels::swells_ns(size_t column) const {
  const size_t planes = columns[column].size() / ranks.size();
  std::vector<double> most_ns((planes - 1) / kBriefSteps + 1);
  std::vector<double> least_ns(most_ns.size(), INFINITY);
  for (size_t place = 0; place < ranks.size(); ++place) {
    std::vector<Level> lows(most_ns.size(), INT16_MAX);
    for (size_t plane = 0; plane < planes; ++plane) {
      Level& low = lows[plane / kBriefSteps];
      low = std::min(low, columns[column][plane * ranks.size() + place]);
    }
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
