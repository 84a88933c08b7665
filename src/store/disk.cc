#include "store/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <future>
#include <optional>
#include <system_error>

#include "format/file.h"
#include "model/error.h"
#include "store/folder_lock.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using format::File;

// Returns whether the folder is new.
bool make_private_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), 0700) == 0) return true;
  if (errno != EEXIST) format::fail_to("create", folder);
  return false;
}

// Files are opened for each call, so descriptors do not grow with the number of runs.
class Folder : public Disk {
 public:
  Folder(const fs::path& root, std::optional<FolderLock::Use> use,
         Keeping keeping = Keeping::kLasting)
      : root_(root), keeping_(keeping) {
    if (use) lock_.emplace(root, *use);
    if (keeping == Keeping::kPinned) pin_.emplace(root, O_RDONLY);
  }

  void make_segments_folder() {
    if (has_segments_folder_) return;
    make_private_folder(root_ / kSegmentsFolder);
    sync(".");
    has_segments_folder_ = true;
  }

  std::vector<std::string> list(const std::string& folder) override {
    std::error_code error;
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(root_ / folder, error)) {
      names.push_back(entry.path().filename());
    }
    if (folder == kSegmentsFolder && error == std::errc::no_such_file_or_directory) return {};
    errno = error.value();
    if (error) format::fail_to("list", root_ / folder);
    return names;
  }

  uint64_t size(const std::string& path) override {
    std::error_code error;
    const uint64_t bytes = fs::file_size(root_ / path, error);
    if (error == std::errc::no_such_file_or_directory) return 0;
    errno = error.value();
    if (error) format::fail_to("read", root_ / path);
    return bytes;
  }

  std::string read(const std::string& path, uint64_t offset, uint64_t bytes) override {
    return File(root_ / path, O_RDONLY).read(offset, bytes);
  }

  void evict(const std::string& path, uint64_t offset, uint64_t bytes) override {
    File(root_ / path, O_RDONLY).evict(offset, bytes);
  }

  FileTimes times(const std::string& path) override {
    constexpr unsigned kWanted = STATX_BTIME | STATX_MTIME | STATX_CTIME;
    struct statx status = {};
    if (statx(AT_FDCWD, (root_ / path).c_str(), 0, kWanted, &status) != 0)
      format::fail_to("read", root_ / path);
    const auto ns_of = [&](unsigned field, const statx_timestamp& time) {
      return (status.stx_mask & field) == 0 ? 0
                                            : time.tv_sec * uint64_t{1'000'000'000} + time.tv_nsec;
    };
    return {ns_of(STATX_BTIME, status.stx_btime), ns_of(STATX_MTIME, status.stx_mtime),
            ns_of(STATX_CTIME, status.stx_ctime)};
  }

  // A file system without a size, such as ramfs, says that it has no blocks.
  uint64_t free_bytes() override {
    struct statvfs facts = {};
    if (statvfs(root_.c_str(), &facts) != 0) format::fail_to("read", root_);
    return facts.f_blocks == 0 ? UINT64_MAX : uint64_t{facts.f_bavail} * facts.f_frsize;
  }

  bool has_room(const std::string& path, uint64_t bytes) override {
    make_segments_folder();
    const int descriptor =
        ::open((root_ / path).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600);
    if (descriptor < 0) format::fail_to("create", root_ / path);
    int error = posix_fallocate(descriptor, 0, static_cast<off_t>(bytes));
    if (::close(descriptor) != 0) error = errno;
    remove(path);
    return error != ENOSPC && error != EDQUOT;
  }

  void write(const std::string& path, uint64_t offset, std::string_view bytes) override {
    require_own_folder();
    if (path.starts_with(kSegmentsFolder)) make_segments_folder();
    File file(root_ / path, O_WRONLY | O_CREAT | O_NOFOLLOW);
    file.write(offset, bytes);
    file.close();
  }

  void truncate(const std::string& path, uint64_t bytes) override {
    require_own_folder();
    File file(root_ / path, O_WRONLY | O_NOFOLLOW);
    file.truncate(bytes);
    file.close();
  }

  void rename(const std::string& from, const std::string& to) override {
    require_own_folder();
    if (::rename((root_ / from).c_str(), (root_ / to).c_str()) != 0)
      format::fail_to("rename", root_ / from);
  }

  void remove(const std::string& path) override {
    require_own_folder();
    if (::unlink((root_ / path).c_str()) != 0 && errno != ENOENT)
      format::fail_to("remove", root_ / path);
  }

  void sync(const std::string& path) override {
    if (keeping_ == Keeping::kScratch) return;
    File file(root_ / path, O_RDONLY);
    file.sync();
    file.close();
  }

  // Even a clean file's sync waits for the device, which serves many such waits at once.
  void for_all(const std::vector<std::string>& paths,
               const std::function<void(const std::string&)>& work) override {
    constexpr size_t kMostThreads = 16;
    constexpr size_t kFilesForAThread = 64;
    const size_t threads = std::min(paths.size() / kFilesForAThread + 1, kMostThreads);
    const auto do_share = [&](size_t first) {
      for (size_t at = first; at < paths.size(); at += threads) work(paths[at]);
    };
    std::vector<std::future<void>> others;
    for (size_t share = 1; share < threads; ++share)
      others.push_back(std::async(std::launch::async, do_share, share));
    do_share(0);
    for (std::future<void>& other : others) other.get();
  }

 private:
  // A disk that was mounted there since has logs of which this store knows nothing.
  void require_own_folder() const {
    if (pin_ && !pin_->has_its_name())
      throw format::DiskFault("{} is no longer the folder that this store opened; restart it",
                              root_.string());
  }

  fs::path root_;
  Keeping keeping_;
  std::optional<FolderLock> lock_;
  std::optional<File> pin_;
  std::atomic<bool> has_segments_folder_ = false;
};

}  // namespace

void make_private_path(const fs::path& folder) {
  const fs::path parent = (fs::absolute(folder) / "").parent_path().parent_path();
  std::error_code error;
  fs::create_directories(parent, error);
  errno = error.value();
  if (error) format::fail_to("create", parent);
  if (make_private_folder(folder)) File(parent, O_RDONLY).sync();
}

std::unique_ptr<Disk> open_data_folder(const fs::path& folder, Keeping keeping) {
  make_private_path(folder);
  auto disk = std::make_unique<Folder>(folder, FolderLock::Use::kWriting, keeping);
  make_private_folder(folder / kRunsFolder);
  try {
    disk->make_segments_folder();
  } catch (const format::DiskFault&) {  // Release 1.3 had none. The first segment tries again.
  }
  return disk;
}

std::unique_ptr<Disk> open_data_folder_to_read(const fs::path& folder, InUse in_use) {
  if (!format::has_appeared(folder) || !format::has_appeared(folder / kLockFile) ||
      !fs::exists(folder / kRunsFolder)) {
    throw Error("{} is not a store's data folder", folder.string());
  }
  if (in_use == InUse::kRead) return std::make_unique<Folder>(folder, std::nullopt);
  return std::make_unique<Folder>(folder, FolderLock::Use::kReading);
}

}  // namespace laggard::store
