// Finds the times for which a process has left a loop of untimed polls, as for a stall. No timed
// call marks their ends, but they show as samples in a row that lie in one function, and too many
// for chance. Plain arithmetic.
#pragma once

#include <span>

#include "paths/evidence.h"

namespace laggard::paths {

class PollStalls {
 public:
  // Places among the samples.
  struct Run {
    size_t first;
    size_t end;

    bool operator==(const Run&) const = default;
  };

  // Takes the samples since the last call, in order. A run may go on from one call to the next.
  std::vector<Run> find(std::span<const Seen> samples);

 private:
  // Of the samples outside runs.
  ByName counts_;
  double all_ = 0;
  Name* going_on_ = nullptr;
};

}  // namespace laggard::paths
