// Second copies of the rows of hosts that run their own tile's leaf. If such a host is lost, this
// aggregator inherits the tile, and its new leaf begins with those rows. One thread.
#pragma once

#include <map>

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

class SpareTiles {
 public:
  // As TileBuffer::take.
  void take(wire::Rows rows, const Plan& plan, net::Time now, wire::Credit& credit);
  // Frees what is settled, and what the plan has made useless.
  void follow(const Plan& plan);
  // For a new leaf. It is empty if no rows were kept for that tile.
  TileBuffer take_over(uint32_t tile, const Plan& plan);

 private:
  std::map<uint32_t, TileBuffer> tiles_;
};

}  // namespace laggard::tree
