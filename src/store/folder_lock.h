// Keeps two stores out of one data folder, and readers out of a running store's. One thread.
//
// It uses flock. On a file system without that, a store writes its host's name into the folder,
// which keeps out other hosts until it exits cleanly, and binds a socket that is named after the
// folder, which keeps out its own host for as long as it lives.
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
  std::filesystem::path host_file_;  // Empty for a reader, and with flock.
};

}  // namespace laggard::store
