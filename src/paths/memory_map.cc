#include "paths/memory_map.h"

#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <fstream>

namespace laggard::paths {

void MemoryMap::read(const std::filesystem::path& path) {
  constexpr std::string_view kDeleted = " (deleted)";
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find("xp ") > line.find(' ') + 3) continue;  // It is no code.
    if (line.ends_with(kDeleted)) line.resize(line.size() - kDeleted.size());
    Mapping mapping;
    const int fields =
        std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %*s %" SCNx64 " %*s %" SCNu64,
                    &mapping.start, &mapping.end, &mapping.file_offset, &mapping.inode);
    if (fields != 4) continue;
    mapping.file = line.substr(std::min(line.find_first_of("/["), line.size()));
    const auto next = by_end_.upper_bound(mapping.start);
    if (next == by_end_.end() || next->second.start >= mapping.end) replace(std::move(mapping));
  }
}

bool MemoryMap::replace(Mapping mapping) {
  if (mapping.inode == 0 && mapping.file != kKernelsCode) mapping.file.clear();
  bool held_code = false;
  auto old = by_end_.upper_bound(mapping.start);
  while (old != by_end_.end() && old->second.start < mapping.end) {
    const Mapping& was = old->second;
    // Whoever patches a few pages of a library maps them anew.
    const bool is_same = was.inode == mapping.inode && was.file == mapping.file &&
                         was.start - was.file_offset == mapping.start - mapping.file_offset;
    if (is_same && was.start <= mapping.start && mapping.end <= was.end) return false;
    held_code |= was.state != Mapping::State::kUnopened;
    old = by_end_.erase(old);
  }
  by_end_.emplace(mapping.end, std::move(mapping));
  return held_code;
}

const Mapping* MemoryMap::find(uint64_t address) const {
  const auto found = by_end_.upper_bound(address);
  return found != by_end_.end() && found->second.start <= address ? &found->second : nullptr;
}

const Mapping* MemoryMap::program() const {
  const auto found = std::ranges::find_if(by_end_, [](auto& entry) { return entry.second.inode; });
  return found != by_end_.end() ? &found->second : nullptr;
}

size_t MemoryMap::copy_memory(uint64_t address, void* into, size_t bytes) const {
  const iovec here{into, bytes};
  const iovec there{std::bit_cast<void*>(address), bytes};
  return std::max<ssize_t>(process_vm_readv(pid_, &here, 1, &there, 1, 0), 0);
}

}  // namespace laggard::paths
