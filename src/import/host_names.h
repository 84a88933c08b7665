// Collects the hosts that a user's file names for its ranks. One object belongs to one thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "query/trace.h"

namespace laggard::importer {

class HostNames {
 public:
  // The name's place among those seen. Throws Error if it cannot be a host's.
  uint32_t place_of(std::string_view name);
  const std::vector<std::string>& names() const { return names_; }

 private:
  std::vector<std::string> names_;
  std::unordered_map<std::string, uint32_t> places_;
};

// The file has a line for each rank, in order. Empty lines and `#` comments do not count.
query::Hosts read_host_file(const std::filesystem::path& path, uint32_t ranks);

}  // namespace laggard::importer
