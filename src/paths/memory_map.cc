#include "paths/memory_map.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <fstream>

namespace laggard::paths {

void MemoryMap::read(const std::filesystem::path& path) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find("xp ") == line.npos) continue;  // Most are not code.
    Mapping mapping{};
    char executable = 0;
    const int fields = std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %*c%*c%c%*c %" SCNx64,
                                   &mapping.start, &mapping.end, &executable, &mapping.file_offset);
    if (fields != 4 || executable != 'x') continue;
    mapping.file = line.substr(std::min(line.find('/'), line.size()));
    by_end_[mapping.end] = mapping;
  }
}

const MemoryMap::Mapping* MemoryMap::find(uint64_t address) const {
  const auto found = by_end_.upper_bound(address);
  return found != by_end_.end() && found->second.start <= address ? &found->second : nullptr;
}

std::string MemoryMap::program() const {
  for (const auto& [end, mapping] : by_end_) {
    if (!mapping.file.empty()) return mapping.file;
  }
  return "";
}

}  // namespace laggard::paths
