// Rows that release 1.1 kept are stored data, and its path files and notes differ from today's. Any
// thread.
#pragma once

#include <filesystem>
#include <map>

#include "paths/evidence.h"
#include "paths/layout.h"

namespace laggard::paths {

// A private copy in today's layout, or null if the file is not of that release.
std::shared_ptr<PathFile> read_path_file_of_1_1(const std::filesystem::path& path);

// How the samples beside such a file divide each meter's time. Empty if there are none.
std::map<uint16_t, ByName> read_shares_of_1_1(const std::filesystem::path& path, Names& names);

}  // namespace laggard::paths
