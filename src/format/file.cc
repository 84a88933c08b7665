#include "format/file.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "model/text.h"

namespace laggard::format {

bool has_appeared(const std::filesystem::path& path) {
  if (DIR* const folder = ::opendir(path.has_parent_path() ? path.parent_path().c_str() : ".")) {
    ::closedir(folder);
  }
  return ::access(path.c_str(), F_OK) == 0;
}

void fail_to(std::string_view action, const std::filesystem::path& path) {
  const int cause = errno;
  const std::string text = fmt::format("cannot {} {}: {}", action, printable(path.string()),
                                       std::generic_category().message(cause));
  if (cause == ENOSPC || cause == EDQUOT || cause == EIO) throw DiskFault("{}", text);
  if (cause == ESTALE || cause == EROFS) throw PassingFault("{}", text);
  if (cause == EACCES || cause == EPERM) throw Denied("{}", text);
  throw Error("{}", text);
}

std::string read_around_faults(const std::function<std::string(uint64_t, uint64_t)>& read,
                               const std::function<uint64_t()>& size, uint64_t offset,
                               uint64_t bytes) try {
  return read(offset, bytes);
} catch (const DiskFault&) {
  constexpr uint64_t kSectorBytes = 512;
  const uint64_t end = std::clamp(size(), offset, offset + bytes);
  const uint64_t first_sector = offset / kSectorBytes, last_sector = (end - 1) / kSectorBytes;
  if (end == offset || first_sector == last_sector) return std::string(end - offset, '\0');
  const uint64_t middle = (first_sector + last_sector + 1) / 2 * kSectorBytes;
  return read_around_faults(read, size, offset, middle - offset) +
         read_around_faults(read, size, middle, end - middle);
}

File::File(std::filesystem::path path, int flags) : path_(std::move(path)) {
  const auto open = [&] { return ::open(path_.c_str(), flags | O_CLOEXEC, 0600); };
  descriptor_ = open();
  if (descriptor_ < 0 && errno == ENOENT && has_appeared(path_)) descriptor_ = open();
  if (descriptor_ < 0) fail("open");
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void File::close() {
  if (::close(std::exchange(descriptor_, -1)) != 0) fail("write");
}

std::string File::read(uint64_t offset, uint64_t bytes) const {
  std::string data(bytes, '\0');
  size_t filled = 0;
  while (filled < bytes) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor_, &data[filled], bytes - filled, offset + filled));
    if (count < 0) fail("read");
    if (count == 0) break;
    filled += count;
  }
  data.resize(filled);
  return data;
}

uint64_t File::size() const {
  struct stat facts {};
  if (::fstat(descriptor_, &facts) != 0) fail("read");
  if (!S_ISREG(facts.st_mode)) throw Error("{} is not a regular file", printable(path_.string()));
  return facts.st_size;
}

bool File::has_its_name() const {
  struct stat own = {}, named = {};
  if (::stat(path_.c_str(), &named) != 0) return errno != ENOENT;
  return fstat(descriptor_, &own) != 0 ||
         (own.st_dev == named.st_dev && own.st_ino == named.st_ino);
}

void File::write(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) fail("write");
    bytes.remove_prefix(count);
    offset += count;
  }
}

void File::truncate(uint64_t bytes) const {
  if (::ftruncate(descriptor_, bytes) != 0) fail("truncate");
}

void File::sync() const {
  if (::fdatasync(descriptor_) == 0) return;
  // Some network file systems cannot sync a folder, because their server has done so already.
  if (errno != EINVAL || !std::filesystem::is_directory(path_)) fail("sync");
}

void File::evict(uint64_t offset, uint64_t bytes) const {
  ::posix_fadvise(descriptor_, offset, bytes, POSIX_FADV_DONTNEED);
}

File::Lock File::try_lock(int kind) const {
  if (::flock(descriptor_, kind | LOCK_NB) == 0) return Lock::kHeld;
  // Lustre's noflock says ENOSYS, NFS without its lock service ENOLCK, and Cray's DVS 524.
  return errno == EWOULDBLOCK ? Lock::kBusy : Lock::kUnsupported;
}

}  // namespace laggard::format
