// Rows that no leaf here works on now, but that may be the only copies once a host is lost: those
// that agents send to a tile's heir, the ticks of a standby, and all that a leaf had when its tile
// moved or the schedule changed. They stay for as long as they may yet be saved. One thread.
#pragma once

#include <map>

#include "tree/leaf/tile_buffer.h"

namespace laggard::tree {

class SpareTiles {
 public:
  using Tiles = std::multimap<uint32_t, TileBuffer>;

  // As TileBuffer::take.
  void take(wire::Rows rows, const Plan& plan, net::Time now, wire::Credit& credit);
  // The same for the ticks of the plan's standby. Returns whether it now has all up to their end.
  bool take_standby(uint32_t tile, wire::Rows rows, const Plan& plan, net::Time now);
  // Takes the rows of a leaf that has moved away, or whose schedule is no longer the plan's. Call
  // follow() next.
  void keep(uint32_t tile, TileBuffer rows) { tiles_.emplace(tile, std::move(rows)); }
  // Adds rows up to longer ticks, and frees what is settled or can no longer be saved.
  void follow(const Plan& plan, net::Time now);
  // For a new leaf. It is empty if no rows were kept for that tile by the plan's schedule.
  TileBuffer take_over(uint32_t tile, const Plan& plan);
  // Null unless the plan has a standby, and some of that tile's ticks have come.
  const TileBuffer* standby(uint32_t tile, const Plan& plan) const;
  Tiles& all() { return tiles_; }

 private:
  // Makes an empty one if there is none.
  Tiles::iterator find(uint32_t tile, const Plan& plan, const Schedule& schedule);

  Tiles tiles_;
};

}  // namespace laggard::tree
