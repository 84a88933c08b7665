// Collects the hosts that a user's file names for its ranks. One object belongs to one thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "import/source.h"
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

// Reads the forms that Slurm and MPI write and take; docs/csv-input.md lists them. Tells of what
// it had to assume.
query::Hosts read_host_file(const std::filesystem::path& path, const Source& source,
                            const std::function<void(const std::string&)>& tell);

}  // namespace laggard::importer
