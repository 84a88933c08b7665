#include "launch/host/ring_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <random>
#include <regex>

#include "model/error.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

// Long enough that a folder which a recorder has made cannot still be waiting for its host's lock.
constexpr std::time_t kAbandonedSeconds = 3600;

bool is_ring_folder(const fs::path& path) {
  static const std::regex own_name("laggard-[0-9a-f]{16}");
  return path.parent_path() == kSharedMemory &&
         std::regex_match(path.filename().string(), own_name);
}

int open_folder(const fs::path& path) {
  return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

void sweep(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(folder, ignored);
}

// A batch system's SIGKILL leaves nobody to sweep. A folder in use is locked.
void sweep_abandoned() {
  std::error_code error;
  for (fs::directory_iterator entry(kSharedMemory, error), end; entry != end;
       entry.increment(error)) {
    if (!is_ring_folder(entry->path())) continue;
    struct stat status = {};
    if (lstat(entry->path().c_str(), &status) == 0 && status.st_uid == geteuid() &&
        std::time(nullptr) - status.st_mtime > kAbandonedSeconds &&
        RingFolder::is_unheld(entry->path())) {
      sweep(entry->path());
    }
  }
}

}  // namespace

RingFolder::RingFolder(fs::path path) : path_(std::move(path)) {
  check(path_);
  if (mkdir(path_.c_str(), S_IRWXU) == 0 || errno == EEXIST) lock_ = open_folder(path_);
  if (lock_ < 0) throw Error("cannot make {}: {}", path_.string(), std::strerror(errno));
  while (flock(lock_, LOCK_EX) != 0 && errno == EINTR) continue;
  sweep_abandoned();
}

RingFolder::~RingFolder() {
  if (!left_behind_) sweep(path_);
  close(lock_);
}

fs::path RingFolder::fresh_path() {
  std::random_device random;
  return fs::path(kSharedMemory) / fmt::format("laggard-{:08x}{:08x}", random(), random());
}

void RingFolder::check(const fs::path& path) {
  if (!is_ring_folder(path))
    throw Error("{} is not a folder that `laggard run` chose", path.string());
}

bool RingFolder::is_unheld(const fs::path& path) {
  const int folder = open_folder(path);
  if (folder < 0) return false;
  const bool is_free = flock(folder, LOCK_EX | LOCK_NB) == 0;
  close(folder);
  return is_free;
}

bool RingFolder::is_gone() const {
  struct stat status = {};
  return fstat(lock_, &status) == 0 && status.st_nlink == 0;
}

}  // namespace laggard::launch
