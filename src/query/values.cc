#include "query/values.h"

#include <fcntl.h>
#include <algorithm>
#include <limits>
#include <map>
#include <memory>
#include <random>

#include "format/file.h"
#include "model/error.h"
#include "query/borrowed_grid.h"
#include "query/lists.h"
#include "query/parallel.h"
#include "query/row_writer.h"

namespace laggard::query {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr size_t kGapRanksAtOnce = 1024;
// Decoding a block this often still costs less than writing it to a file and reading it back.
constexpr size_t kMostDecodings = 3;
// At a time. A larger buffer would get fresh pages each time, which cost more than the reading.
constexpr size_t kMostValuesReadBack = 500'000;

// The selected ranks that lie in one tile, and where they start among all that are selected.
struct TileRanks {
  TileRanks(std::span<const uint32_t> selected, RankRange tile)
      : ranks(std::ranges::lower_bound(selected, tile.first),
              std::ranges::lower_bound(selected, tile.end())),
        place(ranks.data() - selected.data()) {}

  std::span<const uint32_t> ranks;
  size_t place;
};

// Selected values of one tile of one block. They last until the visitor returns.
struct Excerpt {
  const BlockReader& reader;
  std::span<const Window> windows;  // Perhaps with gaps between.
  const Grid& grid;                 // Its regions are the selected columns.
  bool by_step;                     // Whether its planes are steps, and not stored windows.
  size_t first_plane;               // The block's plane that is the grid's first.

  size_t plane_of(const Window& window) const {
    return (by_step ? window.step_plane : window.plane) - first_plane;
  }
};

void decode_into(Grid& grid, const BlockReader& reader, uint32_t tile,
                 std::span<const size_t> columns, bool by_step, size_t first_plane) {
  const size_t skipped = by_step && reader.block().shape.wide() ? first_plane : 0;
  TileSelection part{{columns.begin(), columns.end()}, {}, grid.ranks()};
  for (size_t i = 0; i < grid.windows(); ++i) part.planes.set(first_plane - skipped + i);
  std::multimap<size_t, size_t> places;  // A column may be selected twice.
  for (const size_t column : columns) places.emplace(column, places.size());
  const auto take = [&](size_t plane, size_t column, std::span<const int64_t> ns) {
    for (auto [place, end] = places.equal_range(column); place != end; ++place) {
      std::ranges::copy(ns, grid.line(skipped + plane - first_plane, place->second).begin());
    }
  };
  by_step ? decode_steps(reader, tile, part, take, skipped) : reader.decode_lines(tile, part, take);
}

// A tile that is too large to hold is decoded several times, for some of its windows each.
void visit_tile(const Trace& trace, const Selection& selection, const BlockReader& reader,
                uint32_t tile, const std::function<void(const Excerpt&)>& visit) {
  const Block& block = reader.block();
  const bool by_step = std::ranges::any_of(
      trace.windows(block.steps().within(selection.steps)),
      [&](const Window& of) { return of.saved() && block.whole(of).steps != of.steps; });
  const std::vector<StepRange> stored = by_step ? block.shape.single_steps() : block.shape.windows;
  const RankRange ranks = selection.span_in(trace.tiling().ranks_of({0, tile}));
  const size_t plane_bytes = sizeof(int64_t) * ranks.count * selection.columns.size();
  const size_t most_planes = std::clamp<size_t>(
      BorrowedGrid::kMostBytes / std::max<size_t>(plane_bytes, 1), 1, kMaxBlockWindows);
  const auto selected = [&](StepRange steps) { return steps.overlaps(selection.steps); };
  const size_t end = stored.rend() - std::find_if(stored.rbegin(), stored.rend(), selected);
  for (size_t first = std::ranges::find_if(stored, selected) - stored.begin(); first < end;
       first += most_planes) {
    BorrowedGrid grid(std::min(most_planes, end - first), selection.columns.size(), ranks);
    decode_into(grid, reader, tile, selection.columns, by_step, first);
    const StepRange steps{stored[first].first,
                          stored[first + grid.windows() - 1].end() - stored[first].first};
    visit({reader, trace.windows(steps.within(selection.steps)), grid, by_step, first});
  }
}

// Several at once, in any order.
void for_each_excerpt(const Trace& trace, const Selection& selection,
                      const std::function<void(const Excerpt&)>& visit) {
  const Range<size_t> blocks = trace.blocks(selection.steps);
  const std::vector<uint32_t> tiles = selection.tiles(trace.tiling());
  parallel_for(blocks.count, [&](size_t block) {
    const BlockReader reader(trace, blocks.first + block);
    parallel_for(tiles.size(),
                 [&](size_t i) { visit_tile(trace, selection, reader, tiles[i], visit); });
  });
}

// Up to `most` leading windows. Stops short of cutting a block, which would be decoded twice.
std::span<const Window> next_batch(std::span<const Window> windows, size_t most) {
  if (windows.size() <= most) return windows;
  const Window& next = windows[most];
  const auto is_earlier = [&](const Window& window) {
    return !window.saved() || !next.saved() || window.block != next.block;
  };
  const auto first_of_block = std::ranges::find_if_not(windows.first(most), is_earlier);
  return windows.first(first_of_block == windows.begin() ? most : first_of_block - windows.begin());
}

Selection narrowed(Selection selection, std::span<const Window> windows) {
  const uint64_t first = windows.front().steps.first;
  selection.steps = {first, windows.back().steps.end() - first};
  return selection;
}

// A tile decodes all its windows at once, but portions go window by window. When too few windows
// fit in memory, one block's values wait in a temporary file.
void visit_by_way_of_a_file(const format::File& file, const Trace& trace,
                            const Selection& selection, std::span<const Window> windows,
                            bool with_errors, const std::function<void(const Portion&)>& visit,
                            size_t most_rows) {
  for_each_run(trace, narrowed(selection, windows), [&](size_t first, std::span<const double> ns) {
    file.write(first * sizeof(double), bytes_of(ns));
  });

  std::optional<BlockReader> reader;
  std::optional<ErrorWriter> errors;
  if (with_errors && windows[0].saved()) {
    errors.emplace(reader.emplace(trace, windows[0].block), selection.columns);
  }
  const std::vector<uint32_t> all_ranks = selection.rank_list();
  const size_t rows_at_once =
      std::min(most_rows, kMostValuesReadBack / (selection.columns.size() + 1));
  std::vector<double> ns, error_ns;
  uint64_t offset = 0;
  for (const Window& window : windows) {
    for (std::span ranks(all_ranks); !ranks.empty();) {
      const auto some = ranks.first(std::min(rows_at_once, ranks.size()));
      ns.resize(some.size() * selection.columns.size());
      const std::string bytes = file.read(offset, ns.size() * sizeof(double));
      std::ranges::copy(bytes, reinterpret_cast<char*>(ns.data()));
      error_ns.assign(with_errors ? ns.size() : 0, kNan);
      if (errors) errors->write(window, some, ns.data(), error_ns.data());
      visit({{&window, 1}, some, ns, error_ns});
      offset += bytes.size();
      ranks = ranks.subspan(some.size());
    }
  }
}

}  // namespace

void read_values(const Trace& trace, const Selection& selection, std::span<double> ns,
                 std::span<double> error_ns) {
  const std::span<const Window> windows = trace.windows(selection.steps);
  const std::vector<uint32_t> ranks = selection.rank_list();
  const std::span<const size_t> columns = selection.columns;
  const size_t plane_size = ranks.size() * columns.size();
  if (ns.size() != windows.size() * plane_size ||
      (!error_ns.empty() && error_ns.size() != ns.size())) {
    throw Error("the array does not fit the selection");
  }
  if (ns.empty()) return;

  for (size_t w = 0; w < windows.size(); ++w) {
    if (windows[w].saved()) continue;
    std::fill_n(&ns[w * plane_size], plane_size, kNan);
    if (!error_ns.empty()) std::fill_n(&error_ns[w * plane_size], plane_size, kNan);
  }
  for_each_excerpt(trace, selection, [&](const Excerpt& tile) {
    const TileRanks own(ranks, tile.grid.ranks());
    ErrorWriter errors(tile.reader, columns);
    for (const Window& window : tile.windows) {
      if (!window.saved()) continue;
      const size_t first = (&window - windows.data()) * plane_size + own.place * columns.size();
      write_rows(tile.grid, tile.plane_of(window), own.ranks, &ns[first]);
      if (!error_ns.empty()) errors.write(window, own.ranks, &ns[first], &error_ns[first]);
    }
  });
}

void for_each_run(const Trace& trace, const Selection& selection,
                  const std::function<void(size_t first, std::span<const double> ns)>& visit) {
  const std::span<const Window> windows = trace.windows(selection.steps);
  const std::vector<uint32_t> ranks = selection.rank_list();
  const size_t columns = selection.columns.size();
  const auto start_of = [&](const Window& window, size_t place) {
    return ((&window - windows.data()) * ranks.size() + place) * columns;
  };
  const std::vector<double> gap_rows(kGapRanksAtOnce * columns, kNan);
  for (const Window& window : windows) {
    for (size_t place = 0; !window.saved() && place < ranks.size(); place += kGapRanksAtOnce) {
      const size_t count = std::min(kGapRanksAtOnce, ranks.size() - place);
      visit(start_of(window, place), std::span(gap_rows).first(count * columns));
    }
  }
  for_each_excerpt(trace, selection, [&](const Excerpt& tile) {
    const TileRanks own(ranks, tile.grid.ranks());
    std::vector<double> ns(own.ranks.size() * columns);
    for (const Window& window : tile.windows) {
      if (!window.saved()) continue;
      write_rows(tile.grid, tile.plane_of(window), own.ranks, ns.data());
      visit(start_of(window, own.place), ns);
    }
  });
}

void for_each_portion(const Trace& trace, const Selection& selection, bool with_errors,
                      const std::function<void(const Portion&)>& visit, size_t most_bytes) {
  std::span<const Window> windows = trace.windows(selection.steps);
  const std::vector<uint32_t> ranks = selection.rank_list();
  const size_t columns = selection.columns.size();
  const size_t row_bytes = std::max<size_t>(columns, 1) * sizeof(double) * (with_errors ? 2 : 1);
  const size_t most_rows = std::max<size_t>(most_bytes / row_bytes, 1);
  const size_t most_windows = most_rows / std::max<size_t>(ranks.size(), 1);
  if (ranks.empty()) return;
  if (most_windows < std::min<size_t>(windows.size(), kBlockSteps / kMostDecodings)) {
    const std::filesystem::path path = std::filesystem::temp_directory_path() /
                                       fmt::format("laggard-export-{:x}", std::random_device{}());
    const format::File file(path, O_RDWR | O_CREAT | O_EXCL);
    std::filesystem::remove(path);
    for (std::span<const Window> block : split_by_block(windows)) {
      // Step by step, a wide block has thousands.
      while (!block.empty()) {
        const auto some = block.first(std::min<size_t>(block.size(), kBlockSteps));
        visit_by_way_of_a_file(file, trace, selection, some, with_errors, visit, most_rows);
        block = block.subspan(some.size());
      }
    }
    return;
  }

  const size_t most_values = std::min(most_windows, windows.size()) * ranks.size() * columns;
  // Not vectors: the workers are the first to touch these pages, and share the cost of that.
  const auto ns = std::make_unique_for_overwrite<double[]>(most_values);
  const auto error_ns = std::make_unique_for_overwrite<double[]>(with_errors ? most_values : 0);
  while (!windows.empty()) {
    const auto batch = next_batch(windows, most_windows);
    const std::span values(ns.get(), batch.size() * ranks.size() * columns);
    const std::span errors(error_ns.get(), with_errors ? values.size() : 0);
    read_values(trace, narrowed(selection, batch), values, errors);
    visit({batch, ranks, values, errors});
    windows = windows.subspan(batch.size());
  }
}

}  // namespace laggard::query
