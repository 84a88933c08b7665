// Small files that an agent leaves beside a path file, for the agent that follows it. Any thread.
#pragma once

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace laggard::paths {

inline constexpr char kDraftSuffix[] = ".new";

inline std::filesystem::path with_suffix(std::filesystem::path path, const char* suffix) {
  return path += suffix;
}

// Empty if there is none, or it cannot be read.
inline std::string read_note(const std::filesystem::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path).rdbuf();
  return std::move(bytes).str();
}

// Replaces it whole, or else leaves it as it was.
inline void write_note(const std::filesystem::path& path, const std::string& bytes) {
  const std::filesystem::path draft = with_suffix(path, kDraftSuffix);
  if (std::ofstream(draft) << bytes << std::flush) std::rename(draft.c_str(), path.c_str());
}

}  // namespace laggard::paths
