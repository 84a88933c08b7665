// Names that several jobs may want at once. The call that creates a file or a folder claims its
// name, and whoever loses takes the next of the numbered names. Any thread.
#pragma once

#include <filesystem>
#include <functional>

#include "format/numbered_names.h"

namespace laggard::launch {

using format::PathTest;
using format::take_name;

// The first that nothing has at this moment. It is advice, and no claim.
std::filesystem::path first_free(const std::filesystem::path& wanted);

// A name beside `wanted` that nobody else will choose.
std::filesystem::path private_name(const std::filesystem::path& wanted);

// Has `write` make a file at the path that it is given, and moves that to the first free name,
// which it returns. If `is_own` finds that another writer of the same file has been quicker, that
// one's stays. Throws Error on failure.
std::filesystem::path write_under_free_name(
    const std::filesystem::path& wanted, const PathTest& is_own,
    const std::function<void(const std::filesystem::path&)>& write);

}  // namespace laggard::launch
