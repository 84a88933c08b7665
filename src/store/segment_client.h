// Fetches a run's segments from live stores. It blocks. Any thread.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "net/cluster.h"
#include "store/segment_names.h"

namespace laggard::store {

inline constexpr const char* kTooFewLists = "no two serving stores listed their segments";

// Passes on one sound copy of each that is wanted, or else all its damaged ones. Returns why there
// may be more: a sentence for each segment that a store has and did not give, and one if no two
// stores listed theirs. It gives up on a store that has sent nothing for `patience`.
[[nodiscard]] std::vector<std::string> fetch_segments(
    const net::Cluster& cluster, const std::string& run, net::Time patience,
    const std::function<bool(const SegmentName&)>& is_wanted,
    const std::function<void(const std::string& name, std::string bytes)>& take);

// The bytes of segments that `store` has of each run that has any, as far as it answers.
std::map<std::string, uint64_t> runs_with_segments(const net::Cluster& cluster,
                                                   const net::Address& store);

}  // namespace laggard::store
