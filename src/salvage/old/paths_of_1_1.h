// The path files and notes of release 1.1, which differ from those of later ones. Any thread.
#pragma once

#include <filesystem>
#include <map>

#include "paths/evidence.h"

namespace laggard::salvage::old {

// Any file that is not a path file of that release comes back as it is.
std::string in_todays_layout(std::string bytes);

// How the samples beside such a file divide each meter's time. Empty if there are none.
std::map<uint16_t, paths::ByName> read_shares_of_1_1(const std::filesystem::path& path,
                                                     paths::Names& names);

}  // namespace laggard::salvage::old
