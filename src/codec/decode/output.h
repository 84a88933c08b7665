// Where a reader's finished values go: into a whole grid, or line by line to a caller that wants
// only a part of the tile. For the thread that decodes it.
#pragma once

#include <span>
#include <vector>

#include "codec/codec.h"
#include "codec/decode/frozen/tile.h"

namespace laggard::codec {

class Output {
 public:
  // `windows` has the tile's shape.
  explicit Output(Grid& windows) : part_{.ranks = windows.ranks()}, grid_(&windows) {}
  Output(const Tile& tile, const TilePart& part, const TakeLine& take)
      : part_{part.windows & TilePart().windows >> (kMaxBlockWindows - tile.frame.windows()),
              part.regions & TilePart().regions >> (kMaxRegions - tile.frame.regions()),
              part.ranks.within(tile.ranks)},
        take_(&take),
        line_(part_.ranks.count),
        missing_(part_.windows.count() * part_.regions.count()),
        every_line_(missing_ == tile.frame.windows() * tile.frame.regions()) {}

  RankRange ranks() const { return part_.ranks; }
  bool wants(size_t window, size_t region) const {
    return part_.windows[window] && part_.regions[region];
  }
  // Then the rest of the section need not be read. One who wants every line reads to its end.
  bool complete() const { return !every_line_ && missing_ == 0; }

  // Room for a wanted line, which is then handed over.
  std::span<int64_t> line(size_t window, size_t region) {
    return grid_ != nullptr ? grid_->line(window, region) : line_;
  }
  void hand_over(size_t window, size_t region) {
    if (grid_ != nullptr) return;
    (*take_)(window, region, line_);
    --missing_;
  }

 private:
  TilePart part_;
  Grid* grid_ = nullptr;
  const TakeLine* take_ = nullptr;
  std::vector<int64_t> line_;
  size_t missing_ = 0;  // Lines.
  bool every_line_ = true;
};

// A writer has no output, and goes on to the end.
inline bool is_complete(const Output* out) { return out != nullptr && out->complete(); }

}  // namespace laggard::codec
