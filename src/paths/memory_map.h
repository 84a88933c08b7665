// Which file's code lies where in one process. One thread at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace laggard::paths {

class MemoryMap {
 public:
  struct Mapping {
    uint64_t start;
    uint64_t end;
    uint64_t file_offset;
    std::string file;  // Empty for code that the kernel or the process made.
  };

  // Adds the code that a file in the form of /proc/PID/maps lists, if it can be read.
  void read(const std::filesystem::path& path);

  // Null if no code lies there.
  const Mapping* find(uint64_t address) const;
  // The file of the lowest code, which is the program's own. Empty if none is known.
  std::string program() const;

 private:
  std::map<uint64_t, Mapping> by_end_;
};

}  // namespace laggard::paths
