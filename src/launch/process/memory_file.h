// A private file that is on no disk, so it is never full and never hangs. Any thread.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace laggard::launch {

class MemoryFile {
 public:
  // Throws Error if it cannot be made.
  explicit MemoryFile(std::string_view contents = {});
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile();

  // By which this process opens it, and a child that has not yet run another program.
  std::filesystem::path path() const;
  std::string read_from(size_t offset) const;

 private:
  int descriptor_;
};

}  // namespace laggard::launch
