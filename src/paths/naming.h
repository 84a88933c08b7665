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
// The parts add up to 1.
using Split = std::vector<Share>;

inline void add_calls(RegionCalls& sum, const RegionCalls& more) {
  if (more.count == 0) return;
  sum.shortest_ns = sum.count == 0 ? more.shortest_ns : std::min(sum.shortest_ns, more.shortest_ns);
  sum.count += more.count;
}

struct Naming {
  // In its time, a meter is split in another way.
  struct Exception {
    uint16_t meter;
    int64_t begin_unix_ns;
    int64_t end_unix_ns;
    Split split;
  };

  std::shared_ptr<const std::vector<Region>> regions;  // Shared by the processes of the host.
  std::vector<Split> meters;
  std::vector<Exception> exceptions;
  std::vector<RegionCalls> calls;      // For each region, since the start.
  std::optional<uint16_t> stuck_in{};  // The call that has lasted since the look before.

  // On CLOCK_MONOTONIC. Rows that were there by then are best named as this says.
  int64_t good_through_ns = 0;

  bool is_final() const { return good_through_ns == INT64_MAX; }
};

}  // namespace laggard::paths
