// The lossy part of a block: a wavelet transform that leaves start on their tiles and inner nodes
// continue on the coarse band. Pure functions with no I/O, callable from any thread.
//
// docs/spec/codec.md follows a block through the stages. Those in decode/ are the format: they run
// in both directions, so the writer checks exactly what a reader will get. encode/ only makes the
// writer's choices, and may change freely.
#pragma once

#include <bitset>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/block_shape.h"
#include "model/grid.h"
#include "model/limits.h"
#include "summary/summary.h"

namespace laggard::codec {

// The two ways to code a tile.
enum class Mode : char {
  kWavelet,   // A transform of the whole tile, for structure that lasts.
  kStepwise,  // A prediction of each line from those before it, for noise.
};

// What came of coding a tile in both modes. Nothing cheaper tells which is the smaller, but a run
// changes slowly, so the verdict serves for the tile's next blocks too.
struct Trial {
  Mode winner = Mode::kWavelet;
  uint32_t bytes = 0;  // Zero if there has been none.
  bool phases = true;  // False if no wait followed from the work, which takes long to find out.
};

// What a node hands to its parent.
struct Coded {
  std::string stored;  // This node's section of the block.
  std::string coarse;  // Coefficients for the parent to continue on. Empty at the top.
  Trial trial{};       // A tile's latest.
};

// `tallies` are those of the block's windows over all ranks. They fix the tolerances. It holds a
// new trial unless the winner of the `last` takes about as many bytes as it did then.
Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const GridSource& windows,
                  Trial last = {});
// For tests and benchmarks.
Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const GridSource& windows,
                  Mode mode);
Coded encode_inner(const BlockShape& shape, const Tallies& tallies, TreeNode node,
                   std::span<const std::string> children_coarse);

// A whole block's picture of one region, or of total work, at low resolution in ranks.
struct Overview {
  std::vector<RankRange> groups;  // In order, and covering all ranks.
  std::vector<float> mean_ns;     // For each window, the mean of each group.
  float error_ns = 0;             // No mean is further than this from the truth.

  std::span<const float> window(size_t index) const {
    return std::span(mean_ns).subspan(index * groups.size(), groups.size());
  }
};

// Some of a tile's values. By default, all.
struct TilePart {
  std::bitset<kMaxBlockWindows> windows = ~std::bitset<kMaxBlockWindows>();
  std::bitset<kMaxRegions> regions = ~std::bitset<kMaxRegions>();
  RankRange ranks = {0, kMaxRanks};
};

// `ns` has a value for each of the part's ranks that lie in the tile. It lasts for the call.
using TakeLine = std::function<void(size_t window, size_t region, std::span<const int64_t> ns)>;

// Reads one block. Malformed bytes throw Error. Const methods may run on several threads at once.
class BlockDecoder {
 public:
  // `inner` holds the inner nodes' sections: level 1 first, each level in order of index.
  BlockDecoder(BlockShape shape, Tallies tallies, std::span<const std::string> inner);
  ~BlockDecoder();

  // Every value within its tolerance, and the ten slowest exact.
  void decode_tile(uint32_t tile, std::string_view stored, Grid& windows) const;
  // The same values with no grid: each line of the part once, in the order in which they are
  // stored. It stops after the last of them, and waits are stored late.
  void decode_lines(uint32_t tile, std::string_view stored, TilePart part,
                    const TakeLine& take) const;
  // One plane: each rank's mean for a saved step of the block, in each region. It is within the
  // mean of the windows' tolerances, or for a wait three times that, and takes about a tenth of the
  // time of decode_tile. Version 1 has to decode the whole tile for it.
  void decode_levels(uint32_t tile, std::string_view stored, Grid& levels) const;

  // These need no tile. A region has a group for each tile, and its means are good to about a sixth
  // of its tolerance. Total work has a group for each 64 ranks of a tile, good to about 1.4% of the
  // mean over all ranks.
  Overview overview(size_t region) const;
  Overview total_work_overview() const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace laggard::codec
