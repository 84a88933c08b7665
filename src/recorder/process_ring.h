// A Ring over the memory that a recorder writes. One thread at a time, for all rings that share a
// ProcessProbe.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "recorder/library/layout.h"
#include "recorder/ring.h"

namespace laggard {

// What the host says about a ring's process. Times are on the process's CLOCK_MONOTONIC.
class ProcessProbe {
 public:
  virtual ~ProcessProbe() = default;

  virtual int64_t now_ns() = 0;
  // The answer may be so old.
  virtual bool has_ended(int64_t within_ns) = 0;
  // When the answer was last no, or would have been.
  virtual int64_t alive_ns() = 0;
  // Its ticks may rest on when it dies, so that is worth knowing better than by asking.
  virtual void time_its_end() {}
  // Whether that was done, so that alive_ns() is the moment of its end.
  virtual bool has_timed_its_end() { return false; }
  // Of one that has ended, if the kernel says: whether its status is any other than zero.
  virtual std::optional<bool> has_failed() = 0;
  // Gives another watcher a moment to tell that, until `has_told` holds.
  virtual void await_other_watcher(const std::function<bool()>& /*has_told*/) {}
  // Zero if the process cannot be seen from here.
  virtual int64_t pid() = 0;
};

// `shape` is a checked copy of the ring's.
std::unique_ptr<Ring> read_ring(std::shared_ptr<RingHeader> ring, const RingShape& shape,
                                std::shared_ptr<ProcessProbe> process);

}  // namespace laggard
