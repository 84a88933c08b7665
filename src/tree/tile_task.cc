#include "tree/tile_task.h"

#include <algorithm>
#include <cstring>
#include <unordered_map>

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/merge.h"

namespace laggard::tree {
namespace {

// Lists the regions in use by rank, and within a rank in the order it named them.
void list_regions(const TileView& tile, std::span<const uint16_t> used, wire::Census& census) {
  std::unordered_map<const RegionTable*, uint16_t> listed;
  for (size_t rank = 0; rank < used.size(); ++rank) {
    const RegionTable* table = tile.processes[rank].table.get();
    for (uint16_t& next = listed[table]; next < used[rank]; ++next) {
      add_region(census, (*table)[next].name, (*table)[next].kind == RegionKind::kWait);
    }
  }
}

format::Placement list_hosts(const TileView& tile) {
  format::Placement placement;
  for (const Process& process : tile.processes) {
    const std::string host = process.host ? *process.host : "";
    if (placement.names().empty() || *placement.names().rbegin() != host) {
      placement.add_hosts(placement.names_size());
      placement.add_names(host);
      placement.add_counts(0);
    }
    ++*placement.mutable_counts()->rbegin();
  }
  return placement;
}

wire::Census take_census(const wire::Task::Census& task, const TileView& tile) {
  wire::Census census;
  std::vector<uint16_t> regions_used(tile.ranks.count);
  for (uint64_t step = tile.steps.first; step < tile.steps.end(); ++step) {
    wire::Census::Step& found = *census.add_steps();
    const auto rows = tile.rows_of(step);
    for (uint32_t rank = 0; rank < rows.size(); ++rank) {
      if (rows[rank]) {
        const RowHeader header = header_of(rows[rank]);
        regions_used[rank] = std::max(regions_used[rank], header.regions);
        if (!found.has_label()) found.set_label(header.label);
        found.set_end_unix_ns(std::max(found.end_unix_ns(), header.end_unix_ns));
        found.set_unbalanced_calls(found.unbalanced_calls() + header.unbalanced);
      } else if (const auto cause = tile.processes[rank].why_no_row(step)) {
        add_lack(found, cause);
        add_ranks(*found.mutable_lacking(), {tile.ranks.first + rank, 1});
      }
    }
  }
  list_regions(tile, regions_used, census);
  if (task.with_placement()) *census.mutable_placement() = list_hosts(tile);
  return census;
}

// Turns rows, which follow each process's own table, into a grid that follows the block's.
class GridBuilder {
 public:
  GridBuilder(const TileView& tile, const BlockShape& shape) : tile_(tile), shape_(shape) {
    for (const Process& process : tile.processes) {
      const auto [entry, is_new] = columns_by_table_.try_emplace(process.table.get());
      if (is_new && process.table) entry->second = columns_of(*process.table);
      columns_.push_back(&entry->second);
    }
  }

  void build(Grid& grid) const {
    grid.reshape(shape_.saved_steps(), shape_.regions.size(), tile_.ranks);
    size_t plane = 0;
    for (const StepRange& window : shape_.windows) {
      for (uint64_t step = window.first; step < window.end(); ++step, ++plane) {
        for (uint32_t rank = 0; rank < tile_.ranks.count;) {
          rank += copy_alike_rows(step, rank, grid, plane);
        }
      }
    }
  }

 private:
  // For each of the block's regions, its place in a process's table.
  using Columns = std::vector<uint16_t>;
  static constexpr uint16_t kAbsent = UINT16_MAX;
  // So many rows stay in the first-level cache while each region's line is written in order.
  static constexpr uint32_t kRowsAtOnce = 64;

  Columns columns_of(const RegionTable& table) const {
    Columns columns;
    for (const Region& region : shape_.regions) {
      const auto found = std::ranges::find(table, region.name, &Region::name);
      columns.push_back(found == table.end() ? kAbsent : found - table.begin());
    }
    return columns;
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
      const uint16_t column = rows[0] ? (*columns_[first])[region] : kAbsent;
      if (column >= layout.regions) {
        std::fill_n(line, count, 0);
      } else if (layout.value_bytes == sizeof(uint32_t)) {
        copy_column<uint32_t>(rows, column, line);
      } else {
        copy_column<uint64_t>(rows, column, line);
      }
    }
    return count;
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
  std::unordered_map<const RegionTable*, Columns> columns_by_table_;
  std::vector<const Columns*> columns_;
};

}  // namespace

wire::Result do_tile_task(const wire::Task& task, const TileView& tile) {
  wire::Result result;
  result.set_launch(launch_of(tile.processes));
  if (task.has_census()) {
    *result.mutable_census() = take_census(task.census(), tile);
    return result;
  }

  // One pair for each thread, not for each tile: a grid is twice the size of its rows.
  thread_local Grid steps, widened;
  const BlockShape shape = format::shape_of(task.header(), task.block(), task.end_step());
  if (shape.windows.empty()) throw Error("a block without windows has nothing to code");
  GridBuilder(tile, shape).build(steps);
  if (shape.widened()) sum_into_windows(steps, shape, widened);
  const Grid& windows = shape.widened() ? widened : steps;

  if (task.has_summarize()) result.set_summary(pack_summary(summarize_tile(shape, steps, windows)));
  if (task.has_encode()) {
    const Summary summary = unpack_summary(shape, task.encode().summary());
    add_coding(*result.mutable_coded(), task, codec::encode_tile(shape, summary.windows, windows));
  }
  return result;
}

}  // namespace laggard::tree
