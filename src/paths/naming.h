// What the meters of one process stand for. Plain data, which never changes once it is handed
// over.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "model/block_shape.h"
#include "model/process_facts.h"

namespace laggard::paths {

// Those of a ring, under its numbers, with the meters nameless.
using OwnRegions = std::shared_ptr<const std::vector<Region>>;

struct Share {
  uint16_t region;  // Among Naming::regions.
  float part;
};
// The parts add up to 1, and the largest comes first.
using Split = std::vector<Share>;

inline void add_calls(RegionCalls& sum, const RegionCalls& more) {
  if (more.count == 0) return;
  sum.shortest_ns = sum.count == 0 ? more.shortest_ns : std::min(sum.shortest_ns, more.shortest_ns);
  sum.count += more.count;
}

// How a meter is split from some time on. All times here are on CLOCK_MONOTONIC.
struct SplitSince {
  int64_t since_ns;
  Split split;
};
// In order. The first also holds for all earlier time.
using Timeline = std::vector<SplitSince>;

struct Naming {
  // In its time, a meter is split in another way. These are in order, and do not overlap.
  struct Exception {
    uint16_t meter;
    int64_t begin_ns;
    int64_t end_ns;
    Split split;
  };

  // What has not changed is shared with the Naming before, and the regions with other processes.
  std::shared_ptr<const std::vector<Region>> regions;
  std::vector<std::shared_ptr<const Timeline>> meters{};
  std::shared_ptr<const std::vector<Exception>> exceptions =
      std::make_shared<std::vector<Exception>>();
  std::vector<RegionCalls> calls{};    // For each region, since the start.
  std::optional<uint16_t> stuck_in{};  // The call that has lasted since the look before.
};

}  // namespace laggard::paths
