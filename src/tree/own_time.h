// Meters the processor time of an agent or aggregator, so that a trace can say how much its tracer
// may have disturbed the run. One thread.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "net/node.h"
#include "tree/timing.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

class OwnTime {
 public:
  // Call it with each report. Steps below `released` are settled.
  wire::OwnTime read(net::Time total, uint64_t released, net::Time of_others = {}) {
    burst_ = std::max(burst_, total - std::exchange(total_, total));
    wire::OwnTime time;
    time.set_total_us(total / 1us);
    // The others start side by side, each on a core of its own. One that dies takes its time along.
    others_ += std::max(of_others - std::exchange(others_read_, of_others).value_or(of_others),
                        net::Time{});
    time.set_host_us((total + others_) / 1us);
    // A block is coded while the next one's steps run, so a burst counts for two blocks.
    if (std::exchange(released_, released) != released) earlier_burst_ = std::exchange(burst_, {});
    time.set_burst_us(std::max(burst_, earlier_burst_) / 1us);
    return time;
  }

 private:
  net::Time total_{};
  net::Time others_{};
  std::optional<net::Time> others_read_;
  net::Time burst_{};
  net::Time earlier_burst_{};
  uint64_t released_ = 0;
};

inline void join_own_time(wire::OwnTime& into, const wire::OwnTime& other) {
  into.set_total_us(std::max(into.total_us(), other.total_us()));
  into.set_burst_us(std::max(into.burst_us(), other.burst_us()));
  into.set_host_us(std::max(into.host_us(), other.host_us()));
}

}  // namespace laggard::tree
