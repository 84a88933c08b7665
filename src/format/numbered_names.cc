#include "format/numbered_names.h"

#include <fmt/format.h>

#include <cstdint>

namespace laggard::format {

namespace fs = std::filesystem;

fs::path take_name(const fs::path& wanted, const PathTest& take) {
  const fs::path name = wanted.has_filename() ? wanted : wanted.parent_path();
  fs::path path = wanted;
  for (uint64_t number = 2; !take(path); ++number) {
    path = name.parent_path() /
           fmt::format("{}.{}{}", name.stem().string(), number, name.extension().string());
  }
  return path;
}

}  // namespace laggard::format
