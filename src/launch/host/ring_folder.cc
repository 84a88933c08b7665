#include "launch/host/ring_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>
#include <regex>
#include <utility>

#include "format/record.h"
#include "model/error.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/outside_ring.h"
#include "recorder/mapped_ring.h"
#include "recorder/ring.h"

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

// The calendar may have jumped, so the rings are asked too, whose clock does not.
bool has_recent_rings(const fs::path& first) {
  try {
    for (uint32_t launch = 1; fs::is_directory(launch_folder(first, launch)); ++launch) {
      for (const auto& ring : watch_ring_folder(launch_folder(first, launch))->find_new()) {
        const RingStatus status = ring->status();
        if (status.unreadable == Lack::kNone &&
            status.age_ns - status.lived_ns < kAbandonedSeconds * std::nano::den) {
          return true;
        }
      }
    }
    return false;
  } catch (const std::exception&) {
    return true;
  }
}

// Rows that no disk had room for are their only copy, and the user was told how to save them.
void remove_all_but_kept_rows(const fs::path& folder) {
  std::error_code error, ignored;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    if (entry->path().extension() != ".rows") fs::remove_all(entry->path(), ignored);
    fs::remove(entry->path(), ignored);
  }
  fs::remove(folder, ignored);
}

// A batch system's SIGKILL leaves nobody to sweep. A folder in use is locked.
void sweep_abandoned() {
  free_abandoned_outside_rings(kAbandonedSeconds);
  std::error_code error;
  for (fs::directory_iterator entry(kSharedMemory, error), end; entry != end;
       entry.increment(error)) {
    if (!is_ring_folder(entry->path())) continue;
    struct stat status = {};
    if (lstat(entry->path().c_str(), &status) == 0 && status.st_uid == geteuid() &&
        std::time(nullptr) - status.st_mtime > kAbandonedSeconds &&
        RingFolder::is_unheld(entry->path()) && !has_recent_rings(entry->path())) {
      remove_all_but_kept_rows(entry->path());
    }
  }
}

}  // namespace

RingFolder::RingFolder(fs::path path, const std::string& start)
    : path_(std::move(path)), waiting_name_("waiting" + start) {
  check(path_);
  hold();
  sweep_abandoned();
}

void RingFolder::hold() {
  const bool exists = mkdir(path_.c_str(), S_IRWXU) == 0 || errno == EEXIST;
  const int folder = exists ? open_folder(path_) : -1;
  if (folder < 0) throw Error("cannot make {}: {}", path_.string(), std::strerror(errno));
  // Anybody can read its name on a command line, and be first to make it.
  if (struct stat status = {}; fstat(folder, &status) != 0 || status.st_uid != geteuid()) {
    close(folder);
    throw Error("{} belongs to another user", path_.string());
  }
  close(std::exchange(lock_, folder));
  if (flock(lock_, LOCK_EX | LOCK_NB) == 0) return;
  // Its parent is the launcher's task, which may start it again.
  const std::string mark = fmt::format("{}/{}", waiting_name_, getppid());
  mkdirat(lock_, waiting_name_.c_str(), S_IRWXU);
  mkdirat(lock_, mark.c_str(), S_IRWXU);
  while (flock(lock_, LOCK_EX) != 0 && errno == EINTR) continue;
  unlinkat(lock_, mark.c_str(), AT_REMOVEDIR);
}

uint32_t RingFolder::waiting() const {
  uint32_t count = 0;
  std::error_code none;
  for (fs::directory_iterator mark(path_ / waiting_name_, none), end; mark != end;
       mark.increment(none))
    ++count;
  return count;
}

RingFolder::~RingFolder() { close(lock_); }

void RingFolder::finish() const {
  std::error_code ignored;
  for (uint32_t launch = 1; fs::is_directory(launch_folder(path_, launch), ignored); ++launch) {
    forsake_rings(launch_folder(path_, launch));
    if (reasons_to_stay_ == 0) free_outside_rings(launch_folder(path_, launch));
  }
  if (reasons_to_stay_ == 0) fs::remove_all(path_, ignored);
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
  const Descriptor folder(open_folder(path));
  return folder.is_open() && flock(folder.get(), LOCK_EX | LOCK_NB) == 0;
}

uint64_t RingFolder::machine() const {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat status = {};
  fstat(lock_, &status);
  return format::checksum(fmt::format("{} {}", boot, status.st_dev));
}

uint64_t RingFolder::inode() const {
  struct stat status = {};
  fstat(lock_, &status);
  return status.st_ino;
}

bool RingFolder::is_gone() const {
  struct stat status = {};
  return fstat(lock_, &status) == 0 && status.st_nlink == 0;
}

}  // namespace laggard::launch
