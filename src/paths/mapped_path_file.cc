#include "paths/mapped_path_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <fstream>

#include "model/error.h"
#include "recorder/library/descriptor.h"
#include "recorder/process_numbers.h"

namespace laggard::paths {
namespace {

namespace fs = std::filesystem;

int open_path_file(const fs::path& path) {
  std::error_code absent;
  PathFilePlace place{};
  if (fs::file_size(path, absent) != sizeof place)
    return open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW);
  std::ifstream(path).read(reinterpret_cast<char*>(&place), sizeof place);
  const fs::path held = fmt::format("/proc/{}/fd/{}", number_here(place.process, place.process.pid),
                                    place.descriptor);
  // The program may have closed it, and given its number to a file of its own.
  return fs::read_symlink(held, absent).native().starts_with("/memfd:paths")
             ? open(held.c_str(), O_RDWR | O_CLOEXEC)
             : -1;
}

}  // namespace

std::shared_ptr<PathFile> map_path_file(const fs::path& path) {
  const Descriptor file(open_path_file(path));
  const auto bytes = static_cast<size_t>(lseek(file.get(), 0, SEEK_END));
  // What an earlier release's file lacks reads as zero.
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  void* memory = is_size_of_path_file(bytes)
                     ? mmap(nullptr, sizeof(PathFile), kAccess, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) throw Error("cannot map {}", path.string());
  std::shared_ptr<PathFile> mapped(static_cast<PathFile*>(memory),
                                   [](PathFile* own) { munmap(own, sizeof *own); });
  if (mmap(memory, bytes, kAccess, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED)
    throw Error("cannot map {}", path.string());
  if (mapped->magic != kPathFileMagic) throw Error("{} is of another release", path.string());
  return mapped;
}

}  // namespace laggard::paths
