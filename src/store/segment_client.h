// Fetches a run's segments from live stores. It blocks. Any thread.
#pragma once

#include <functional>
#include <string>

#include "net/cluster.h"
#include "store/segment_names.h"

namespace laggard::store {

// Passes on one sound copy of each that is wanted, from the stores that answer. It asks before each
// whether that is wanted. Stores of release 1.3 have none, and give no answer.
void fetch_segments(const net::Cluster& cluster, const std::string& run,
                    const std::function<bool(const SegmentName&)>& is_wanted,
                    const std::function<void(const std::string& name, std::string bytes)>& take);

}  // namespace laggard::store
