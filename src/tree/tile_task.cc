#include "tree/tile_task.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <unordered_map>

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/census.h"
#include "tree/merge.h"

namespace laggard::tree {
namespace {

// No real run comes near `most_ns`, but the summary and the codec rely on it.
void add_up(std::span<int64_t> sums, std::span<const int64_t> more, int64_t most_ns) {
  for (size_t i = 0; i < sums.size(); ++i) sums[i] = std::min(sums[i] + more[i], most_ns);
}

// Turns rows, which follow each process's own table, into a grid that follows the block's.
class GridBuilder {
 public:
  GridBuilder(const TileView& tile, const BlockShape& shape) : tile_(tile), shape_(shape) {
    for (const Region& region : shape.regions)
      region_named_.emplace(region.name, region_named_.size());
    for (const Process& process : tile.processes) {
      const auto [entry, is_new] = columns_by_table_.try_emplace(process.table.get());
      if (is_new && process.table) entry->second = columns_of(*process.table);
      columns_.push_back(&entry->second);
    }
  }

  void build_steps(Grid& steps) const {
    steps.reshape(shape_.saved_steps(), shape_.regions.size(), tile_.ranks);
    size_t plane = 0;
    for (const StepRange& window : shape_.windows) {
      for (uint64_t step = window.first; step < window.end(); ++step) {
        build_plane(step, steps, plane++);
      }
    }
  }

  // For a wide block, which has too many steps to hold at once.
  void build_windows(Grid& one_step, Grid& windows) const {
    one_step.reshape(1, shape_.regions.size(), tile_.ranks);
    windows.reshape(shape_.windows.size(), shape_.regions.size(), tile_.ranks);
    for (size_t plane = 0; plane < shape_.windows.size(); ++plane) {
      const StepRange window = shape_.windows[plane];
      build_plane(window.first, windows, plane);
      for (uint64_t step = window.first + 1; step < window.end(); ++step) {
        build_plane(step, one_step, 0);
        for (size_t region = 0; region < windows.regions(); ++region) {
          add_up(windows.line(plane, region), one_step.line(0, region), kMaxStepNs * kBlockSteps);
        }
      }
    }
  }

 private:
  // How one process's table maps to the block's regions.
  struct Columns {
    std::vector<uint16_t> places;  // For each of the block's regions, its place in the table.
    std::vector<std::pair<uint16_t, uint16_t>> folded;  // A place, and the region that it adds to.
  };
  static constexpr uint16_t kAbsent = UINT16_MAX;
  // So many rows stay in the first-level cache while each region's line is written in order.
  static constexpr uint32_t kRowsAtOnce = 64;

  Columns columns_of(const RegionTable& table) const {
    Columns columns = {std::vector(shape_.regions.size(), kAbsent), {}};
    for (size_t place = 0; place < table.size(); ++place) {
      const auto own = region_named_.find(table[place].name);
      const auto fold =
          region_named_.find(table[place].kind == RegionKind::kWait ? kOtherWaits : kOtherWork);
      if (own != region_named_.end()) {
        columns.places[own->second] = place;
      } else if (fold != region_named_.end()) {
        columns.folded.emplace_back(place, fold->second);
      }
    }
    return columns;
  }

  void build_plane(uint64_t step, Grid& grid, size_t plane) const {
    for (uint32_t rank = 0; rank < tile_.ranks.count;) {
      rank += copy_alike_rows(step, rank, grid, plane);
    }
  }

  // Copies the row of `first`, with those after it that are laid out alike. Returns how many.
  uint32_t copy_alike_rows(uint64_t step, uint32_t first, Grid& grid, size_t plane) const {
    auto rows = tile_.rows_of(step).subspan(first);
    if (!rows[0] && tile_.processes[first].why_no_row(step) != format::Gap::UNKNOWN) {
      throw Error("rank {} has no row here for step {}", tile_.ranks.first + first, step);
    }
    const RowHeader layout = rows[0] ? header_of(rows[0]) : RowHeader{};
    const auto is_alike = [&](uint32_t i) {
      return rows[0] && rows[i] && columns_[first + i] == columns_[first] &&
             header_of(rows[i]).regions == layout.regions &&
             header_of(rows[i]).value_bytes == layout.value_bytes;
    };
    uint32_t count = 1;
    while (count < std::min<size_t>(kRowsAtOnce, rows.size()) && is_alike(count)) ++count;
    rows = rows.first(count);

    for (size_t region = 0; region < grid.regions(); ++region) {
      int64_t* line = grid.line(plane, region).data() + first;
      const uint16_t column = rows[0] ? columns_[first]->places[region] : kAbsent;
      if (column >= layout.regions) {
        std::fill_n(line, count, 0);
      } else {
        copy_column(rows, layout, column, line);
      }
    }
    fold_rows(rows, layout, first, grid, plane);
    return count;
  }

  void fold_rows(std::span<const char* const> rows, const RowHeader& layout, uint32_t first,
                 Grid& grid, size_t plane) const {
    std::array<int64_t, kRowsAtOnce> values;
    for (const auto& [column, region] : columns_[first]->folded) {
      if (column >= layout.regions) continue;
      copy_column(rows, layout, column, values.data());
      add_up(grid.line(plane, region).subspan(first, rows.size()), values, kMaxStepNs);
    }
  }

  static void copy_column(std::span<const char* const> rows, const RowHeader& layout, size_t column,
                          int64_t* line) {
    layout.value_bytes == sizeof(uint32_t) ? copy_column<uint32_t>(rows, column, line)
                                           : copy_column<uint64_t>(rows, column, line);
  }

  template <typename Value>
  static void copy_column(std::span<const char* const> rows, size_t column, int64_t* line) {
    for (const char* row : rows) {
      Value value;
      std::memcpy(&value, row + sizeof(RowHeader) + column * sizeof value, sizeof value);
      *line++ = value;
    }
  }

  const TileView& tile_;
  const BlockShape& shape_;
  std::unordered_map<std::string_view, uint16_t> region_named_;
  std::unordered_map<const RegionTable*, Columns> columns_by_table_;
  std::vector<const Columns*> columns_;
};

}  // namespace

wire::Result do_tile_task(const wire::Task& task, const TileView& tile) {
  wire::Result result;
  result.set_launch(launch_of(tile.processes));
  if (task.has_census()) {
    *result.mutable_census() = take_census(task, tile);
    return result;
  }

  // One pair for each thread, not for each tile: a grid is twice the size of its rows.
  thread_local Grid steps, widened;
  const BlockShape shape = format::shape_of(task.header(), task.block(), task.end_step());
  if (shape.windows.empty()) throw Error("a block without windows has nothing to code");
  const GridBuilder builder(tile, shape);
  if (shape.wide()) {
    builder.build_windows(steps, widened);
  } else {
    builder.build_steps(steps);
    if (shape.widened()) sum_into_windows(steps, shape, widened);
  }
  const Grid& windows = shape.widened() ? widened : steps;

  if (task.has_summarize()) result.set_summary(pack_summary(summarize_tile(shape, steps, windows)));
  if (task.has_encode()) {
    const Summary summary = unpack_summary(shape, task.encode().summary());
    add_coding(*result.mutable_coded(), task, codec::encode_tile(shape, summary.windows, windows));
  }
  return result;
}

}  // namespace laggard::tree
