// A private file that is on no disk, so it is never full and never hangs. Any thread.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "recorder/library/descriptor.h"

namespace laggard::launch {

class MemoryFile {
 public:
  // Throws Error if it cannot be made.
  explicit MemoryFile(std::string_view contents = {});

  // By which this process opens it, and a child that has not yet run another program.
  std::filesystem::path path() const;
  std::string read_from(size_t offset) const;

 private:
  const Descriptor file_;
};

}  // namespace laggard::launch
