// Keeps two stores out of one data folder, and readers out of a running store's. One thread.
//
// On a shared file system, flock may fail, and may also succeed on every host at once. So a store
// also binds a socket that is named after the folder, which keeps out its own host for as long as
// it lives. Unless the folder is on a host's own disk, it writes that host's name into it too,
// which keeps out other hosts until it exits cleanly.
#pragma once

#include <filesystem>
#include <optional>

#include "format/file.h"

namespace laggard::store {

inline constexpr const char* kLockFile = "lock";

class FolderLock {
 public:
  enum class Use { kReading, kWriting };

  // Throws Error if the folder is in use.
  FolderLock(const std::filesystem::path& folder, Use use);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

 private:
  format::File file_;
  std::optional<format::File> socket_;
  std::filesystem::path host_file_;  // Empty unless it has written that.
};

}  // namespace laggard::store
