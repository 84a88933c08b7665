#include "launch/process/memory_file.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "model/error.h"

namespace laggard::launch {

MemoryFile::MemoryFile(std::string_view contents) : file_(memfd_create("laggard", MFD_CLOEXEC)) {
  if (!file_.is_open() || fchmod(file_.get(), S_IRUSR | S_IWUSR) != 0 ||
      write(file_.get(), contents.data(), contents.size()) != std::ssize(contents)) {
    throw Error("cannot make a file in memory: {}", std::strerror(errno));
  }
}

std::filesystem::path MemoryFile::path() const {
  return fmt::format("/proc/self/fd/{}", file_.get());
}

std::string MemoryFile::read_from(size_t offset) const {
  struct stat status = {};
  if (fstat(file_.get(), &status) != 0 || static_cast<size_t>(status.st_size) <= offset) return {};
  std::string bytes(status.st_size - offset, '\0');
  bytes.resize(std::max<ssize_t>(pread(file_.get(), bytes.data(), bytes.size(), offset), 0));
  return bytes;
}

}  // namespace laggard::launch
