// Counts the bytes that a process's other threads send while its recording thread makes no call.
// Only that thread may write to the ring, so they reach the rows from the path file. One thread at
// a time.
#pragma once

#include <memory>
#include <optional>

#include "paths/layout.h"

namespace laggard::paths {

class OthersBytes {
 public:
  explicit OthersBytes(std::shared_ptr<UncountedBytes> bytes) : bytes_(std::move(bytes)) {}

  // Call this on each beat. `now_ns` is on CLOCK_MONOTONIC, and no row that reaches it has been
  // read. Bytes are left to a recording thread that has taken some since the beat before.
  void claim(int64_t now_ns, bool has_ended);
  // Those that any agent has claimed after the one moment and up to the other.
  int64_t between(int64_t begin_ns, int64_t end_ns) const;

 private:
  std::shared_ptr<UncountedBytes> bytes_;
  std::optional<uint64_t> takes_;
  int64_t checked_ns_ = 0;
};

}  // namespace laggard::paths
