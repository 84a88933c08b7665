// A store's data folder, behind an interface so that a simulation can lose and tear writes.
// Paths are relative to the folder. Any thread may call; every failure throws Error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace laggard::store {

// In nanoseconds, and zero if not known. A copy can keep only `written`.
struct FileTimes {
  uint64_t born = 0;
  uint64_t written = 0;
  uint64_t changed = 0;  // By a write or in any other way.
};

class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::vector<std::string> list(const std::string& folder) = 0;
  // A missing file is empty.
  virtual uint64_t size(const std::string& path) = 0;
  // Returns fewer bytes at the end of the file.
  virtual std::string read(const std::string& path, uint64_t offset, uint64_t bytes) = 0;
  // Makes the next read of these bytes come from the device, not from the system's cache.
  virtual void evict(const std::string& path, uint64_t offset, uint64_t bytes) = 0;
  virtual FileTimes times(const std::string&) { return {}; }
  virtual uint64_t free_bytes() { return UINT64_MAX; }
  // Finds out by making a file of that size at `path`, and removing it. So it sees quotas too.
  virtual bool has_room(const std::string& /*path*/, uint64_t /*bytes*/) { return true; }

  // Creates the file if it is missing.
  virtual void write(const std::string& path, uint64_t offset, std::string_view bytes) = 0;
  virtual void truncate(const std::string& path, uint64_t bytes) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // A missing file is no failure.
  virtual void remove(const std::string& path) = 0;
  // Only what has been synced outlasts a power loss: a file's bytes, or a folder's names.
  virtual void sync(const std::string& path) = 0;
  // For `work` that waits for the device. It may run on several threads at once.
  virtual void for_all(const std::vector<std::string>& paths,
                       const std::function<void(const std::string&)>& work) {
    for (const std::string& path : paths) work(path);
  }
};

inline constexpr const char* kRunsFolder = "runs";
inline constexpr const char* kSegmentsFolder = "segments";

// With the folders above it. Only the last is private, and synced into its parent.
void make_private_path(const std::filesystem::path& folder);

// A scratch folder is never synced, so what it holds outlasts any process but not a power loss.
// A pinned one is lasting, and takes no write once its path leads to another folder.
enum class Keeping { kLasting, kPinned, kScratch };
// Creates the folder if need be, private to its owner, and locks it against any other use.
std::unique_ptr<Disk> open_data_folder(const std::filesystem::path& folder,
                                       Keeping keeping = Keeping::kLasting);
// What to do if a store is using the folder. Reading is safe, since committed bytes never change,
// but the run may go on past what was read.
enum class InUse { kRefuse, kRead };
// Changes nothing.
std::unique_ptr<Disk> open_data_folder_to_read(const std::filesystem::path& folder,
                                               InUse in_use = InUse::kRefuse);

}  // namespace laggard::store
