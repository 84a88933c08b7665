// The values of one block: its exact summary and its decoded tiles. Sections are read on demand and
// checked; a damaged one throws an Error that names the block's steps. Const methods may run on
// several threads at once. The trace must outlive the reader.
#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "codec/codec.h"
#include "model/grid.h"
#include "query/trace.h"
#include "summary/step_shifts.h"
#include "summary/summary.h"

namespace laggard::query {

// One section of a block's body, checked against its checksum.
std::string read_section(const Trace& trace, const Block& block, size_t section);

// Reads and decodes only a block's summary. Its regions are the block's own: see Block::columns.
Summary read_summary(const Trace& trace, size_t block);

// Some of a tile's values.
struct TileSelection {
  std::vector<size_t> columns;  // The trace's.
  std::bitset<kMaxBlockWindows> planes = ~std::bitset<kMaxBlockWindows>();
  RankRange ranks = {0, kMaxRanks};
};

class BlockReader {
 public:
  // Reads the summary, and nothing else until a tile is decoded.
  BlockReader(const Trace& trace, size_t block);

  const Block& block() const { return block_; }
  // Its regions are the block's own.
  const Summary& summary() const { return summary_; }
  // One of the trace's columns in a plane of summary().windows or summary().steps. It is exact
  // unless the block may have folded that column.
  const Tally& tally(const Tallies& tallies, size_t plane, size_t column) const;
  // The most by which a decoded value of that window and column can differ from the true one.
  int64_t tolerance_ns(size_t plane, size_t column) const;
  // The same for one of the block's saved steps, as decode_steps() gives it. Empty if the block
  // keeps only the window's sum, so that the step's values are estimates.
  std::optional<int64_t> step_tolerance_ns(size_t step_plane, size_t column) const;
  // Both are of the recorded value. If samples gave that, the true time may be this much further
  // off.
  int64_t sampling_error_ns(size_t plane, size_t column) const;

  // Calls `take(plane, column, ns)` once for each of the part's lines, in any order, with the
  // part's ranks that lie in the tile. It holds one line at a time, and reads no further than it
  // must: waits cost most, and in noisy tiles so do late windows. Planes are those of the layer.
  void decode_lines(uint32_t tile, const TileSelection& part, const codec::TakeLine& take,
                    Layer layer = Layer::kWindows) const;
  // Fills `windows` with a plane for each of the block's windows, in the trace's columns. That can
  // take a gigabyte.
  void decode_tile(uint32_t tile, Grid& windows) const;
  // Decodes a tile to its last byte, and keeps nothing.
  void check_tile(uint32_t tile) const;
  // Fills one plane with each rank's mean for a saved step of the block, in the trace's columns.
  // It is far quicker than decode_tile, except in format 1.
  void decode_levels(uint32_t tile, Grid& levels) const;
  // Calls `take(column, ns, times)` with lines that add up to the part's, each so many times. They
  // are its windows, or else its levels, which stand for all windows.
  void decode_sums(uint32_t tile, const TileSelection& part, bool from_levels,
                   const std::function<void(size_t, std::span<const int64_t>, double)>& take) const;
  // Null unless the block keeps them.
  std::shared_ptr<const StepShifts> step_shifts(uint32_t tile) const;
  // Means of groups of ranks, which need no tile.
  codec::Overview overview(size_t column) const;
  codec::Overview total_work_overview() const;

  // Whether the rank reads as exactly zero in that step, since it had ended.
  bool is_masked(uint32_t rank, uint64_t step) const;
  // Those that do in the block's last step.
  std::vector<uint32_t> leavers_among(RankRange ranks) const;

  // A `count` is a place in Trace::counts(). Like a time, its value in a window is the sum over the
  // window's steps, and is zero for a rank that is absent or never stated it.
  // The exact sum and ten largest, in a plane of summary().counts.windows or .steps.
  const Tally& count_tally(const Tallies& tallies, size_t plane, size_t count) const;
  // The most by which a decoded count of that window can differ from the true one.
  int64_t count_tolerance(size_t plane, size_t count) const;
  // By the block's window, the trace's count and the tile's rank.
  Grid decode_counts(uint32_t tile) const;

 private:
  using Decode = std::function<void(const codec::BlockDecoder&, std::string_view stored)>;

  // Those that are absent from the block's last step.
  int64_t most_folded_ns(const Tallies& tallies, size_t plane) const;
  const codec::BlockDecoder& decoder(Layer layer) const;
  void with_section(uint32_t tile, Layer layer, const Decode& decode) const;

  const Trace& trace_;
  const Block& block_;
  Summary summary_;
  ErrorBounds step_bounds_;
  Tally all_zero_;
  std::vector<int64_t> window_maxima_ns_, step_maxima_ns_;
  mutable std::mutex decoder_mutex_;
  mutable std::array<std::unique_ptr<const codec::BlockDecoder>, 2> decoders_;  // By layer.
  mutable std::mutex shifts_mutex_;
  mutable std::deque<std::pair<uint32_t, std::shared_ptr<const StepShifts>>> shifts_;  // By tile.
};

}  // namespace laggard::query
