// Opens a file of timings as the source of a run.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "import/source.h"

namespace laggard::importer {

struct ReplayOptions {
  std::vector<std::string> region_names;  // For a file that does not name its columns.
  std::vector<std::string> wait_regions;  // Names, column numbers and ranges such as "32-36".
  // For CSV. Empty to go by the file.
  std::string time_unit = {};     // "ns", "us", "ms" or "s".
  std::string decimal_mark = {};  // "point" or "comma".
};

// Checks the whole file, and throws an Error that names the place of the first flaw.
std::unique_ptr<Source> open_timings(const std::filesystem::path& path,
                                     const ReplayOptions& options);

// Gives a file's columns their kinds. Throws Error for a name or a choice that cannot be used.
std::vector<Region> regions_called(const std::vector<std::string>& names,
                                   const std::vector<std::string>& wait_regions);

}  // namespace laggard::importer
