// An open file or folder whose every failure throws an Error that names it. Any thread may call.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "model/error.h"

namespace laggard::format {

// Whether `path` exists. Unlike stat, it sees what another host has just made: NFS remembers for up
// to a minute that a name was missing, unless its folder is opened again.
bool has_appeared(const std::filesystem::path& path);

// The same call may work later, as when a file system has been mounted again.
struct PassingFault : Error {
  using Error::Error;
};

// The disk is full or failing.
struct DiskFault : PassingFault {
  using PassingFault::PassingFault;
};

// The file's owner or mode keeps this process out.
struct Denied : Error {
  using Error::Error;
};

// Throws one of those, or a plain Error, for the present `errno`.
[[noreturn]] void fail_to(std::string_view action, const std::filesystem::path& path);

// A sector that the disk cannot read comes as zeros, and so fails its checksum like other damage.
std::string read_around_faults(const std::function<std::string(uint64_t, uint64_t)>& read,
                               const std::function<uint64_t()>& size, uint64_t offset,
                               uint64_t bytes);

class File {
 public:
  // `flags` are those of open(2). A file that this creates is private to its owner.
  File(std::filesystem::path path, int flags);
  // Takes over a descriptor, and calls it `path` in errors.
  File(int descriptor, std::filesystem::path path)
      : path_(std::move(path)), descriptor_(descriptor) {}
  ~File();
  File(const File&) = delete;
  File& operator=(const File&) = delete;

  std::string read(uint64_t offset, uint64_t bytes) const;
  // Throws unless it is a regular file.
  uint64_t size() const;
  // False only if its path is known to lead nowhere, or to another file.
  bool has_its_name() const;
  void write(uint64_t offset, std::string_view bytes) const;
  void truncate(uint64_t bytes) const;
  void sync() const;
  void evict(uint64_t offset, uint64_t bytes) const;
  // For a file that was written: network file systems may report a failed write only here.
  void close();

  enum class Lock { kHeld, kBusy, kUnsupported };
  // `kind` is LOCK_SH or LOCK_EX.
  Lock try_lock(int kind) const;

 private:
  [[noreturn]] void fail(std::string_view action) const { fail_to(action, path_); }

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace laggard::format
