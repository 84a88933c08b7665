// Single steps inside a widened window. Where the block does not store them, they are estimated.
// Listed values and stalls are exact. Otherwise the ranks' mean follows the steps' exact sums, and
// a rank's distance from it goes mostly to the steps whose ranks lay furthest apart, so that work
// which only some ranks do now and then stays in its own step. Where a block keeps no step lists,
// the shares are even. A tile's StepShifts then correct them. Const methods may run on any thread.
#pragma once

#include <boost/range/iterator_range_core.hpp>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "query/block_reader.h"

namespace laggard::query {

// For one saved window of the reader's block, and one of the trace's columns. The reader must
// outlive it.
class StepShares {
 public:
  StepShares(const BlockReader& reader, const Window& window, size_t column);

  // Turns the window's decoded values of one tile's `ranks` into those of `step`, which lies in it.
  void share_out(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
                 std::span<int64_t> step_ns) const;
  // The most by which a value from share_out() can be off. The true one is known only to lie
  // between zero and its step's tenth place, or without step lists its window's first.
  int64_t error_ns(uint64_t step, uint32_t rank, int64_t ns) const;

 private:
  struct Step {
    double share = 0;     // Of the window, for a rank that is listed in no step.
    int64_t most_ns = 0;  // No rank that it does not list took longer.
  };
  // A rank that has an exact value in some of the steps.
  struct Listed {
    std::map<uint64_t, int64_t> ns_of_step;
    int64_t exact_ns = 0;
    double exact_share = 0;
  };

  using ListedRanks = std::map<uint32_t, Listed>;

  void add_exact(uint64_t step, uint32_t rank, int64_t ns);
  boost::iterator_range<ListedRanks::const_iterator> listed_in(RankRange ranks) const;
  void shift(uint64_t step, RankRange ranks, std::span<const int64_t> window_ns,
             std::span<int64_t> step_ns) const;

  const BlockReader& reader_;
  std::optional<size_t> region_;
  uint64_t first_step_;
  size_t first_plane_;
  std::vector<Step> steps_;
  double unlisted_ns_ = 0;  // The sum of all values in no list. Zero without step lists.
  ListedRanks listed_;
};

// As BlockReader::decode_lines(), but planes are the block's saved steps from `first_step_plane`
// on, which only a wide block needs. BlockReader::step_tolerance_ns() tells estimates from values
// that are bounded.
void decode_steps(const BlockReader& reader, uint32_t tile, const TileSelection& part,
                  const codec::TakeLine& take, size_t first_step_plane = 0);
// The same for the planes of Summary::finest().
void decode_finest(const BlockReader& reader, uint32_t tile, const TileSelection& part,
                   const codec::TakeLine& take);

// A tile's values, added up over the part's columns, for each plane of Summary::finest(). The
// part's planes are windows, and lines outside them are zero.
Grid add_up_finest(const BlockReader& reader, uint32_t tile, TileSelection part);

}  // namespace laggard::query
