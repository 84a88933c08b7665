// Holds any number of segments in bounded memory. Those that do not fit go into a temporary file,
// and give their room back when their last user lets go of them. One thread at a time, but the
// segments that it returns may go to any.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "segment/segment.h"

namespace laggard::segment {

class Spill {
 public:
  explicit Spill(uint64_t most_bytes_in_memory) : most_bytes_in_memory_(most_bytes_in_memory) {}

  // Throws Error if `bytes` are no segment. If the temporary file has no room they stay in memory,
  // since they may be the only copy.
  Segment::Shared hold(std::string bytes);
  uint64_t bytes_in_memory() const { return *bytes_in_memory_; }

 private:
  class TemporaryFile;

  std::shared_ptr<const std::string> count_in_memory(std::string bytes);
  Segment::Shared hold_in_file(std::string_view bytes);

  uint64_t most_bytes_in_memory_;
  std::shared_ptr<std::atomic<uint64_t>> bytes_in_memory_ =
      std::make_shared<std::atomic<uint64_t>>();
  std::weak_ptr<TemporaryFile> file_;  // It goes with the last segment in it.
};

}  // namespace laggard::segment
