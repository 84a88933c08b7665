#include "store/guarded_folder.h"

#include <fcntl.h>

#include <map>
#include <mutex>
#include <optional>

#include "format/file.h"
#include "store/folder_lock.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using format::File;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kBytesAtATime = 1 << 22;

class GuardedFolder : public Disk {
 public:
  GuardedFolder(std::unique_ptr<Disk> disk, const fs::path& folder, Clock::duration patience)
      : root_(fs::absolute(folder)),
        patience_(patience),
        disk_(std::move(disk)),
        above_(std::make_unique<File>(root_.parent_path(), O_RDONLY)) {}

  std::vector<std::string> list(const std::string& folder) override { return disk_->list(folder); }
  uint64_t size(const std::string& path) override {
    const auto file = held(path);
    return file ? file->size() : disk_->size(path);
  }
  std::string read(const std::string& path, uint64_t offset, uint64_t bytes) override {
    if (!held(path)) hold(path);
    const auto file = held(path);
    return file ? file->read(offset, bytes) : disk_->read(path, offset, bytes);
  }
  void evict(const std::string& path, uint64_t offset, uint64_t bytes) override {
    const auto file = held(path);
    file ? file->evict(offset, bytes) : disk_->evict(path, offset, bytes);
  }
  FileTimes times(const std::string& path) override { return disk_->times(path); }
  uint64_t free_bytes() override { return disk_->free_bytes(); }
  bool has_room(const std::string& path, uint64_t bytes) override {
    return disk_->has_room(path, bytes);
  }

  void write(const std::string& path, uint64_t offset, std::string_view bytes) override {
    whole_disk().write(path, offset, bytes);
    if (const auto file = held(path); !file) {
      hold(path);
    } else if (!file->has_its_name()) {
      throw format::DiskFault("{} has been removed", (root_ / path).string());
    }
  }
  void truncate(const std::string& path, uint64_t bytes) override {
    whole_disk().truncate(path, bytes);
  }
  void rename(const std::string& from, const std::string& to) override {
    whole_disk().rename(from, to);
    let_go(from);
    let_go(to);
  }
  void remove(const std::string& path) override {
    disk_->remove(path);
    let_go(path);
  }
  void sync(const std::string& path) override { whole_disk().sync(path); }

 private:
  using Files = std::map<std::string, std::shared_ptr<const File>>;

  std::shared_ptr<const File> held(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    const auto found = files_.find(path);
    return found == files_.end() ? nullptr : found->second;
  }
  void hold(const std::string& path) {
    if (path.starts_with(kSegmentsFolder)) return;  // They are too many.
    auto file = std::make_shared<const File>(root_ / path, O_RDONLY);
    const std::scoped_lock lock(mutex_);
    files_.try_emplace(path, std::move(file));
  }
  void let_go(const std::string& path) {
    const std::scoped_lock lock(mutex_);
    files_.erase(path);
  }

  Files nameless() {
    Files files;
    {
      const std::scoped_lock lock(mutex_);
      files = files_;
    }
    std::erase_if(files, [](const auto& of) { return of.second->has_its_name(); });
    return files;
  }

  // `laggard run` removes this folder alone once it is of no more use.
  bool was_tidied_away() const {
    std::error_code unknown;
    return above_->has_its_name() && !fs::exists(root_, unknown) &&
           !fs::is_empty(root_.parent_path(), unknown);
  }

  Disk& whole_disk() {
    const std::scoped_lock lock(mending_);
    const Files lost = nameless();
    if (lost.empty()) return *disk_;
    if (!missed_at_ && !was_tidied_away()) missed_at_ = Clock::now();
    if (!missed_at_ || Clock::now() - *missed_at_ < patience_)
      throw format::DiskFault("{} has been removed", (root_ / lost.begin()->first).string());
    put_back(lost);
    missed_at_.reset();
    return *disk_;
  }

  // If it fails, the next try starts again from the same files.
  void put_back(const Files& lost) {
    make_private_path(root_);
    for (const char* inner : {kRunsFolder, kSegmentsFolder}) make_private_path(root_ / inner);
    disk_->write(kLockFile, 0, {});
    for (const auto& [path, file] : lost) {
      for (uint64_t offset = 0; offset <= file->size(); offset += kBytesAtATime)
        disk_->write(path, offset, file->read(offset, kBytesAtATime));
      disk_->sync(path);
    }
    disk_->sync(kRunsFolder);
    disk_->sync(".");
    above_ = std::make_unique<File>(root_.parent_path(), O_RDONLY);
    for (const auto& [path, file] : lost) {
      let_go(path);
      hold(path);
    }
  }

  const fs::path root_;
  const Clock::duration patience_;
  const std::unique_ptr<Disk> disk_;
  std::mutex mending_;  // For the next two.
  std::unique_ptr<File> above_;
  std::optional<Clock::time_point> missed_at_;
  std::mutex mutex_;  // For the files. Never held while the disk is waited for.
  Files files_;
};

}  // namespace

std::unique_ptr<Disk> guard_folder(std::unique_ptr<Disk> disk, const fs::path& folder,
                                   std::chrono::nanoseconds patience) {
  return std::make_unique<GuardedFolder>(std::move(disk), folder, patience);
}

}  // namespace laggard::store
