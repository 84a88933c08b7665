// A private file that is on no disk, so it is never full and never hangs. Any thread.
#pragma once

#include <sys/mman.h>
#include <sys/stat.h>

#include "format/file.h"

namespace laggard::launch {

class MemoryFile : public format::File {
 public:
  // Throws Error if it cannot be made.
  explicit MemoryFile(std::string_view contents = {})
      : MemoryFile(memfd_create("laggard", MFD_CLOEXEC)) {
    write(0, contents);
  }

  // By which this process opens it, and a child that has not yet run another program.
  std::filesystem::path path() const { return fmt::format("/proc/self/fd/{}", number_); }
  // By which the user's other processes do, while this one lives.
  std::filesystem::path path_for_others() const {
    return std::filesystem::canonical("/proc/self/fd") / std::to_string(number_);
  }
  int number() const { return number_; }
  std::string read_from(size_t offset) const { return read(offset, size() - offset); }

 private:
  explicit MemoryFile(int number) : File(number, "a file in memory"), number_(number) {
    if (number < 0 || fchmod(number, S_IRUSR | S_IWUSR) != 0)
      format::fail_to("make", "a file in memory");
  }

  const int number_;
};

}  // namespace laggard::launch
