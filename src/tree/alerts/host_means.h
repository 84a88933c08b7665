// Averages figures of a tile's ranks over each host. Most noise is each rank's own, so a slow host
// shows in its mean long before any of its ranks stands out. One thread.
#pragma once

#include <span>
#include <vector>

#include "tree/leaf/heard_process.h"

namespace laggard::tree {

class HostMeans {
 public:
  // Returns whether the hosts have been numbered anew.
  bool follow(std::span<const HeardProcess> processes);
  // False if there are too few hosts to tell what is usual, or hardly more ranks.
  bool are_worth_comparing() const;
  // `lines` has a value for each rank, any number of times over.
  std::vector<float> means_of(std::span<const float> lines) const;
  // Of the ranks in the tile, rising. So must `hosts` be.
  std::vector<uint32_t> places_on(const std::vector<uint32_t>& hosts) const;

 private:
  std::vector<uint32_t> host_of_;  // By place in the tile.
  std::vector<float> shares_;      // By host: that of one of its ranks in its mean.
};

}  // namespace laggard::tree
