// Small files that an agent leaves beside a path file, for the agent that follows it. Any thread.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace laggard::paths {

inline std::filesystem::path with_suffix(std::filesystem::path path, const char* suffix) {
  return path += suffix;
}

// Empty if there is none.
std::string read_note(const std::filesystem::path& path);
// Replaces it whole, or returns false and leaves it as it was.
bool write_note(const std::filesystem::path& path, std::string_view bytes);

}  // namespace laggard::paths
