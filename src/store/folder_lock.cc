#include "store/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <climits>

#include "format/new_file.h"
#include "format/record.h"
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

// Linux frees a name that starts with a zero byte when its process dies.
Local::endpoint socket_name(const fs::path& folder) {
  const uint64_t digest = format::checksum(fs::canonical(folder).string());
  return fmt::format("{}laggard-store-{:016x}", '\0', digest);
}

void keep_out_other_hosts(const fs::path& host_file) {
  const std::string own = boost::asio::ip::host_name();
  if (!format::has_appeared(host_file)) {
    format::NewFile file(host_file);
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
  if (lock == File::Lock::kHeld) return;

  const Local::endpoint name = socket_name(folder);
  const int claim = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  socket_.emplace(claim, folder);
  if (bind(claim, name.data(), name.size()) != 0) refuse(folder);
  // A reader cannot ask another host, and the folder of a lost host must stay readable.
  if (use == Use::kReading) return;
  host_file_ = folder / kHostFile;
  keep_out_other_hosts(host_file_);
}

FolderLock::~FolderLock() {
  std::error_code stays_for_this_host;
  if (!host_file_.empty()) fs::remove(host_file_, stays_for_this_host);
}

}  // namespace laggard::store
