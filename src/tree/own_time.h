// Meters the processor time of an agent or aggregator, so that a trace can say how much its tracer
// may have disturbed the run. One thread.
#pragma once

#include <algorithm>
#include <utility>

#include "net/node.h"
#include "tree/timing.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

class OwnTime {
 public:
  // Call it with each report. Steps below `released` are settled.
  wire::OwnTime read(net::Time total, uint64_t released) {
    burst_ = std::max(burst_, total - std::exchange(total_, total));
    wire::OwnTime time;
    time.set_total_us(total / 1us);
    // A block is coded while the next one's steps run, so a burst counts for two blocks.
    if (std::exchange(released_, released) != released) earlier_burst_ = std::exchange(burst_, {});
    time.set_burst_us(std::max(burst_, earlier_burst_) / 1us);
    return time;
  }

 private:
  net::Time total_{};
  net::Time burst_{};
  net::Time earlier_burst_{};
  uint64_t released_ = 0;
};

inline void join_own_time(wire::OwnTime& into, const wire::OwnTime& other) {
  into.set_total_us(std::max(into.total_us(), other.total_us()));
  into.set_burst_us(std::max(into.burst_us(), other.burst_us()));
  if (other.of_all_roles()) into.set_of_all_roles(true);
}

}  // namespace laggard::tree
