// All that is known of one part of a run, and that nothing changes: its exact series, its decoded
// values with their errors, and who is compared with whom. Any thread may read it.
#pragma once

#include <vector>

#include "analysis/sample/peers.h"
#include "analysis/sample/sample.h"

namespace laggard::analysis {

struct Input {
  const query::Trace& trace;
  const Series& series;
  const Sample& sample;
  const std::vector<Peers>& groups;
};

}  // namespace laggard::analysis
