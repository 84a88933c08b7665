// What the places in one process's book of calls are called, and that book under those names. A
// SiteNames never changes once it is handed over. Any thread.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "paths/traffic_book.h"

namespace laggard::paths {

struct SiteNames {
  struct Site {
    std::string name;
    bool is_region = false;  // Its time has a region of that name.
  };

  std::shared_ptr<const TrafficBook> book;
  std::vector<Site> sites{};
  std::vector<uint32_t> site_of_sums{};  // The book may have grown since.
};

// The book as it is now, as a serialized format::OwnTraffic. Places that have no name yet count
// under the bare name of their call.
std::string read_traffic(const SiteNames& names, uint32_t rank, uint32_t ranks, bool has_ended);

}  // namespace laggard::paths
