// A NumPy .npy array of shape (steps, ranks, regions) as a source, in either byte order and either
// memory order. docs/simulating.md has the rules. Callable from any thread.
#pragma once

#include <boost/interprocess/mapped_region.hpp>

#include <memory>
#include <string_view>

#include "import/replay.h"
#include "import/source.h"

namespace laggard::importer {

bool is_npy(std::string_view file);

// Keeps the file mapped, not loaded. Throws an Error that names the place of the first flaw.
std::unique_ptr<Source> open_npy(boost::interprocess::mapped_region file,
                                 const ReplayOptions& options);

}  // namespace laggard::importer
