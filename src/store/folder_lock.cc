#include "store/folder_lock.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <climits>

#include "format/new_file.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using format::File;
using Local = boost::asio::local::datagram_protocol;

constexpr const char* kHostFile = "lock-host";

[[noreturn]] void refuse(const fs::path& folder) {
  throw Error("{} is in use by a running store", folder.string());
}

// Linux frees a name that starts with a zero byte when its process dies. A path would not do for
// that name, since two containers may have different folders at the same one.
Local::endpoint socket_name(const fs::path& lock_file) {
  struct stat facts {};
  if (stat(lock_file.c_str(), &facts) != 0) format::fail_to("examine", lock_file);
  return fmt::format("{}laggard-store-{:x}-{:x}", '\0', facts.st_dev, facts.st_ino);
}

// Only one host at a time can mount these. A store on one must start again after a crash even if
// its host has another name by then, as a container does.
bool is_on_own_disk(const fs::path& folder) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr auto kKinds =
      std::to_array<uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, kZfsMagic,
                               F2FS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC});
  struct statfs facts {};
  if (statfs(folder.c_str(), &facts) != 0) format::fail_to("examine", folder);
  return std::ranges::count(kKinds, static_cast<uint32_t>(facts.f_type)) > 0;
}

void keep_out_other_hosts(const fs::path& host_file) {
  const std::string own = boost::asio::ip::host_name();
  if (!format::has_appeared(host_file)) {
    format::NewFile file(host_file, format::NewFile::Access::kPrivate);
    file.append(own);
    return file.finish_durably();
  }
  const std::string holder = File(host_file, O_RDONLY).read(0, HOST_NAME_MAX);
  if (holder == own) return;
  throw Error("{} may be in use by a store on {}; if it is not, remove {}",
              host_file.parent_path().string(), in_quotes(holder), host_file.string());
}

}  // namespace

FolderLock::FolderLock(const fs::path& folder, Use use)
    : file_(folder / kLockFile, use == Use::kWriting ? O_RDWR | O_CREAT : O_RDONLY) {
  const File::Lock lock = file_.try_lock(use == Use::kWriting ? LOCK_EX : LOCK_SH);
  if (lock == File::Lock::kBusy) refuse(folder);
  if (lock == File::Lock::kHeld && use == Use::kReading) return;

  const Local::endpoint name = socket_name(folder / kLockFile);
  const int claim = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  socket_.emplace(claim, folder);
  if (bind(claim, name.data(), name.size()) != 0) refuse(folder);
  // A reader cannot ask another host, and the folder of a lost host must stay readable.
  if (use == Use::kReading || (lock == File::Lock::kHeld && is_on_own_disk(folder))) return;
  host_file_ = folder / kHostFile;
  keep_out_other_hosts(host_file_);
}

FolderLock::~FolderLock() {
  std::error_code stays_for_this_host;
  if (!host_file_.empty()) fs::remove(host_file_, stays_for_this_host);
}

}  // namespace laggard::store
