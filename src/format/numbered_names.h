// The names that a file or folder takes in turn if others have its own: T.lag, T.2.lag, T.3.lag and
// so on. A pure function.
#pragma once

#include <filesystem>
#include <functional>

namespace laggard::format {

using PathTest = std::function<bool(const std::filesystem::path&)>;

// The first of those names for which `take` returns true.
std::filesystem::path take_name(const std::filesystem::path& wanted, const PathTest& take);

}  // namespace laggard::format
