// The cache lines that one call touches, beside those that all calls do. A call that takes the long
// way lists them, so that its habit can ask for them ahead of time. The recording thread only.
#pragma once

#include <span>

#include "recorder/library/warm_up.h"

namespace laggard::mpi {

class LinesOfCall {
 public:
  void clear() { used_ = 0; }
  // What has no room is left out, which costs only time.
  void add(const void* place) {
    if (used_ < std::size(places_)) places_[used_++] = place;
  }
  [[gnu::always_inline]] void fetch() const {
#pragma GCC unroll 1
    for (const void* place : std::span(places_, used_)) warm_up(place, 1);
  }

 private:
  size_t used_ = 0;
  const void* places_[15] = {};
};

}  // namespace laggard::mpi
