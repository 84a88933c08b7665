// The kinds of files that can be a source. docs/csv-input.md and docs/simulating.md have the rules.
// Each throws an Error that names the place of the first flaw. Callable from any thread.
#pragma once

#include <boost/interprocess/mapped_region.hpp>

#include <memory>
#include <string_view>

#include "import/replay.h"

namespace laggard::importer {

// `text` is that of a table of ranks' times.
std::unique_ptr<Source> open_csv(std::string_view text, const ReplayOptions& options);

bool is_npy(std::string_view file);
// An array of shape (steps, ranks, regions), in any order of bytes or memory. It stays mapped.
std::unique_ptr<Source> open_npy(boost::interprocess::mapped_region file,
                                 const ReplayOptions& options);
// An array of whole numbers, with the steps and ranks of `timings`. It has no name yet.
CountSource open_npy_count(boost::interprocess::mapped_region file, const Source& timings);
// An array of ranks with the shape (ranks, n) or (steps, ranks, n), in which a negative number is
// none. It has no region yet.
NeighbourSource open_npy_neighbours(boost::interprocess::mapped_region file, const Source& timings);

}  // namespace laggard::importer
