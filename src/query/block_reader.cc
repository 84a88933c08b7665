#include "query/block_reader.h"

#include <algorithm>
#include <set>
#include <utility>

#include "codec/counts.h"
#include "format/manifest.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/selection.h"
#include "summary/layers.h"

namespace laggard::query {
namespace {

// Of which a reader remembers the shifts: more than the workers can be busy with.
constexpr size_t kTilesOfShifts = 32;

// Runs `read`, and puts the steps and ranks that depend on the section before its complaint.
template <typename Read>
auto naming_the_place(const Block& block, size_t section, Read read) {
  const auto placed = [&](const Error& error) {
    const Tiling& tiling = block.shape.tiling;
    RankRange ranks = {0, tiling.ranks};
    std::vector<size_t> first_tiles = {format::section_of_counts(block.shape, 0)};
    for (const Layer layer : block.shape.layers())
      first_tiles.push_back(format::section_of(tiling, {0, 0}, layer));
    for (const size_t first : first_tiles) {
      const size_t tile = section - first;
      if (tile < tiling.tiles()) ranks = tiling.ranks_of({0, static_cast<uint32_t>(tile)});
    }
    const bool is_of_counts = section - first_tiles[0] < tiling.tiles();
    return fmt::format("cannot read {}steps {} of ranks {}: {}",
                       is_of_counts ? "the counts in " : "", to_text(block.steps()), to_text(ranks),
                       error.what());
  };
  try {
    return read();
  } catch (const format::Unanswered& error) {
    throw format::Unanswered("{}", placed(error));
  } catch (const Error& error) {
    throw Error("{}", placed(error));
  }
}

bool has_every_column_in_order(const Block& block, size_t columns) {
  return block.columns.size() == columns && std::ranges::is_sorted(block.columns);
}

}  // namespace

std::string read_section(const Trace& trace, const Block& block, size_t section) {
  const Block::Section& part = block.sections[section];
  return naming_the_place(block, section, [&] {
    return trace.source()->read_body(block.record, part.offset, part.bytes, part.checksum);
  });
}

Summary read_summary(const Trace& trace, size_t block) {
  const Block& read = trace.block(block);
  const std::string stored = read_section(trace, read, 0);
  return naming_the_place(read, 0, [&] { return decode_summary(read.shape, stored); });
}

BlockReader::BlockReader(const Trace& trace, size_t block)
    : trace_(trace),
      block_(trace.block(block)),
      summary_(read_summary(trace, block)),
      step_bounds_(block_.shape.step_bounds()) {
  all_zero_.listed = std::min(kSlowest, trace.ranks());
  for (uint32_t rank = 0; rank < all_zero_.listed; ++rank) all_zero_.entries[rank].rank = rank;
  for (size_t plane = 0; plane < summary_.windows.planes(); ++plane)
    window_maxima_ns_.push_back(summary_.windows.max_ns(block_.shape, plane));
  for (size_t plane = 0; plane < summary_.steps.planes(); ++plane)
    step_maxima_ns_.push_back(summary_.steps.max_ns(block_.shape, plane));
}

const Tally& BlockReader::tally(const Tallies& tallies, size_t plane, size_t column) const {
  const std::optional<size_t> region = block_.region_of(column);
  return region ? tallies.at(plane, *region) : all_zero_;
}

int64_t BlockReader::most_folded_ns(const Tallies& tallies, size_t plane) const {
  if (!block_.folds()) return 0;
  const size_t last = tallies.regions() - 1;
  return std::max(tallies.at(plane, last - 1).max_ns(), tallies.at(plane, last).max_ns());
}

int64_t BlockReader::tolerance_ns(size_t plane, size_t column) const {
  const std::optional<size_t> own = block_.region_of(column);
  if (!own) return most_folded_ns(summary_.windows, plane);
  return block_.shape.bounds.tolerance(*own, window_maxima_ns_[plane],
                                       summary_.windows.at(plane, *own).max_ns());
}

// Samples only move time between a rank's work and this region.
int64_t BlockReader::sampling_error_ns(size_t plane, size_t column) const {
  const std::optional<size_t> own = block_.region_of(column);
  if (!own) return 0;
  const Region& region = block_.shape.regions[*own];
  const int64_t own_ns =
      region.kind == RegionKind::kWait ? summary_.windows.at(plane, *own).max_ns() : 0;
  return std::min(region.sampling_error_ns, summary_.windows.total_work(plane).max_ns() + own_ns);
}

std::optional<int64_t> BlockReader::step_tolerance_ns(size_t step_plane, size_t column) const {
  const std::optional<size_t> own = block_.region_of(column);
  const Window window = block_.window_of_step(step_plane);
  if (!own || window.steps.count == 1) return tolerance_ns(window.plane, column);
  if (!block_.has_steps_of(column)) return std::nullopt;
  return step_bounds_.tolerance(*own, step_maxima_ns_[step_plane],
                                summary_.steps.at(step_plane, *own).max_ns());
}

const codec::BlockDecoder& BlockReader::decoder(Layer layer) const {
  const std::scoped_lock lock(decoder_mutex_);
  std::unique_ptr<const codec::BlockDecoder>& decoder = decoders_[static_cast<size_t>(layer)];
  if (!decoder) {
    const Tiling& tiling = block_.shape.tiling;
    const size_t first = format::section_of(tiling, {1, 0}, layer);
    const size_t last = format::section_of(tiling, tiling.top(), layer);
    const std::vector<std::string> inner = mapped(indexes(first, last + 1), [&](size_t section) {
      return read_section(trace_, block_, section);
    });
    decoder = naming_the_place(block_, first, [&] {
      auto [shape, tallies] = facts_of(layer, block_.shape, summary_);
      return std::make_unique<codec::BlockDecoder>(std::move(shape), std::move(tallies), inner);
    });
  }
  return *decoder;
}

codec::Overview BlockReader::overview(size_t column) const {
  const std::optional<size_t> region = block_.region_of(column);
  if (!region) return {{{0, trace_.ranks()}}, std::vector<float>(block_.shape.windows.size())};
  return decoder(Layer::kWindows).overview(*region);
}

codec::Overview BlockReader::total_work_overview() const {
  return decoder(Layer::kWindows).total_work_overview();
}

std::shared_ptr<const StepShifts> BlockReader::step_shifts(uint32_t tile) const {
  if (!block_.shape.step_shifts) return nullptr;
  {
    const std::scoped_lock lock(shifts_mutex_);
    const auto known = std::ranges::find(shifts_, tile, [](const auto& of) { return of.first; });
    if (known != shifts_.end()) return known->second;
  }
  const Tiling& tiling = block_.shape.tiling;
  const size_t section = format::section_of(tiling, {0, tile});
  const std::string stored = read_section(trace_, block_, section);
  auto shifts = naming_the_place(block_, section, [&] {
    return std::make_shared<const StepShifts>(block_.shape, summary_,
                                              tiling.ranks_of({0, tile}).count, stored);
  });
  const std::scoped_lock lock(shifts_mutex_);
  if (shifts_.size() == kTilesOfShifts) shifts_.pop_back();
  return shifts_.emplace_front(tile, std::move(shifts)).second;
}

void BlockReader::with_section(uint32_t tile, Layer layer, const Decode& decode) const {
  const size_t section = format::section_of(block_.shape.tiling, {0, tile}, layer);
  const std::string stored = read_section(trace_, block_, section);
  const codec::BlockDecoder& tiles = decoder(layer);
  const bool has_shifts = block_.shape.step_shifts && layer == Layer::kWindows;
  naming_the_place(block_, section,
                   [&] { decode(tiles, has_shifts ? StepShifts::past(stored) : stored); });
}

// An absent rank is exactly zero, whatever it decodes as. Earlier formats go on reading as they
// did.
std::vector<uint32_t> BlockReader::leavers_among(RankRange ranks) const {
  if (block_.format_version < format::kFirstVersionWithRoll) return {};
  std::vector<uint32_t> leavers = rank_list(overlap(trace_.presence().gone(), {ranks}));
  std::erase_if(leavers, [&](uint32_t rank) {
    return trace_.presence().has(rank, block_.times.back().step);
  });
  return leavers;
}

bool BlockReader::is_masked(uint32_t rank, uint64_t step) const {
  return block_.format_version >= format::kFirstVersionWithRoll &&
         !trace_.presence().has(rank, step);
}

void BlockReader::decode_lines(uint32_t tile, const TileSelection& part,
                               const codec::TakeLine& take, Layer layer) const {
  codec::TilePart own{.windows = part.planes, .regions = {}, .ranks = part.ranks};
  std::set<size_t> absent;
  for (const size_t column : part.columns) {
    if (const std::optional<size_t> region = block_.region_of(column)) {
      own.regions.set(*region);
    } else {
      absent.insert(column);
    }
  }
  const RankRange ranks = part.ranks.within(block_.shape.tiling.ranks_of({0, tile}));
  const std::vector<uint32_t> leavers = leavers_among(ranks);
  std::vector<int64_t> masked_ns;
  with_section(tile, layer, [&](const codec::BlockDecoder& tiles, std::string_view stored) {
    tiles.decode_lines(
        tile, stored, own, [&](size_t plane, size_t region, std::span<const int64_t> ns) {
          if (leavers.empty()) return take(plane, block_.columns[region], ns);
          const uint64_t step = layer == Layer::kWindows ? block_.shape.windows[plane].first
                                                         : block_.times[plane].step;
          masked_ns.assign(ns.begin(), ns.end());
          for (const uint32_t rank : leavers) {
            if (!trace_.presence().has(rank, step)) masked_ns[rank - ranks.first] = 0;
          }
          take(plane, block_.columns[region], masked_ns);
        });
  });
  const std::vector<int64_t> zeros(ranks.count);
  const size_t planes = (layer == Layer::kWindows ? summary_.windows : summary_.steps).planes();
  for (const size_t column : absent) {
    for (size_t plane = 0; plane < planes; ++plane) {
      if (part.planes[plane]) take(plane, column, zeros);
    }
  }
}

void BlockReader::decode_tile(uint32_t tile, Grid& windows) const {
  const TileSelection all{Selection::all(trace_).columns};
  if (has_every_column_in_order(block_, all.columns.size()) &&
      leavers_among(block_.shape.tiling.ranks_of({0, tile})).empty()) {
    return with_section(tile, Layer::kWindows, [&](const auto& tiles, std::string_view stored) {
      tiles.decode_tile(tile, stored, windows);
    });
  }
  windows.reshape(block_.shape.windows.size(), all.columns.size(),
                  block_.shape.tiling.ranks_of({0, tile}));
  decode_lines(tile, all, [&](size_t plane, size_t column, std::span<const int64_t> ns) {
    std::ranges::copy(ns, windows.line(plane, column).begin());
  });
}

const Tally& BlockReader::count_tally(const Tallies& tallies, size_t plane, size_t count) const {
  const std::optional<size_t> own = block_.count_of(count);
  return own ? tallies.at(plane, *own) : all_zero_;
}

int64_t BlockReader::count_tolerance(size_t plane, size_t count) const {
  return block_.shape.bounds.count_tolerance(
      count_tally(summary_.counts.windows, plane, count).max_ns());
}

Grid BlockReader::decode_counts(uint32_t tile) const {
  const BlockShape& shape = block_.shape;
  Grid counts(shape.windows.size(), trace_.counts().size(), shape.tiling.ranks_of({0, tile}));
  if (shape.counts.empty()) return counts;
  const size_t section = format::section_of_counts(shape, tile);
  const std::string stored = read_section(trace_, block_, section);
  Grid own;
  with_section(tile, Layer::kWindows,
               [&](const codec::BlockDecoder& tiles, std::string_view times) {
                 own = codec::decode_counts(
                     shape, summary_, tile, stored,
                     std::bind_front(&codec::BlockDecoder::decode_lines, &tiles, tile, times));
               });
  const std::vector<uint32_t> leavers = leavers_among(own.ranks());
  for (size_t plane = 0; plane < own.windows(); ++plane) {
    for (size_t count = 0; count < own.regions(); ++count) {
      if (block_.counts[count] == kMostCounts) continue;
      const std::span<int64_t> line = counts.line(plane, block_.counts[count]);
      std::ranges::copy(own.line(plane, count), line.begin());
      for (const uint32_t rank : leavers) {
        if (!trace_.presence().has(rank, shape.windows[plane].first))
          line[rank - own.ranks().first] = 0;
      }
    }
  }
  return counts;
}

void BlockReader::check_tile(uint32_t tile) const {
  decode_counts(tile);
  for (const Layer layer : block_.shape.layers()) {
    with_section(tile, layer, [&](const codec::BlockDecoder& tiles, std::string_view stored) {
      tiles.decode_lines(tile, stored, {}, [](size_t, size_t, std::span<const int64_t>) {});
    });
  }
}

void BlockReader::decode_levels(uint32_t tile, Grid& levels) const {
  with_section(tile, Layer::kWindows, [&](const auto& tiles, std::string_view stored) {
    tiles.decode_levels(tile, stored, levels);
  });
  for (const uint32_t rank : leavers_among(levels.ranks())) {
    if (trace_.presence().has(rank, block_.times.front().step)) continue;
    for (size_t region = 0; region < levels.regions(); ++region)
      levels.line(0, region)[rank - levels.ranks().first] = 0;
  }
  if (has_every_column_in_order(block_, trace_.regions().size())) return;
  const Grid own = std::exchange(levels, Grid(1, trace_.regions().size(), levels.ranks()));
  for (size_t region = 0; region < own.regions(); ++region) {
    std::ranges::copy(own.line(0, region), levels.line(0, block_.columns[region]).begin());
  }
}

void BlockReader::decode_sums(
    uint32_t tile, const TileSelection& part, bool from_levels,
    const std::function<void(size_t, std::span<const int64_t>, double)>& take) const {
  if (!from_levels)
    return decode_lines(tile, part, [&](size_t, size_t column, auto ns) { take(column, ns, 1); });
  Grid levels;
  decode_levels(tile, levels);
  const auto [first, count] = part.ranks.within(levels.ranks());
  for (const size_t column : part.columns)
    take(column, levels.line(0, column).subspan(first - levels.ranks().first, count),
         block_.shape.saved_steps());
}

}  // namespace laggard::query
