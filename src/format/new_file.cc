#include "format/new_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <utility>

#include "format/file.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::format {

NewFile::NewFile(std::filesystem::path path)
    : path_(std::move(path)), draft_path_(path_.parent_path() / "laggard-draft-XXXXXX") {
  struct stat facts {};
  if (lstat(path_.c_str(), &facts) == 0) fail(EEXIST);
  if (errno != ENOENT) fail(errno);
  descriptor_ = mkostemp(draft_path_.data(), O_CLOEXEC);
  if (descriptor_ < 0) fail(errno);
}

NewFile::~NewFile() {
  if (descriptor_ >= 0) close(descriptor_);
  unlink(draft_path_.c_str());
}

void NewFile::append(std::string_view bytes) {
  write_at(appended_bytes_, bytes);
  appended_bytes_ += bytes.size();
}

void NewFile::write_at(uint64_t offset, std::string_view bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t wrote = pwrite(descriptor_, &bytes[done], bytes.size() - done, offset + done);
    if (wrote < 0 && errno != EINTR) fail(errno);
    if (wrote > 0) done += wrote;
  }
}

void NewFile::sync() const {
  if (fsync(descriptor_) != 0) fail(errno);
}

void NewFile::finish() {
  // Network file systems report a full disk only on close. Unlike rename, link never replaces.
  if (close(std::exchange(descriptor_, -1)) != 0) fail(errno);
  if (link(draft_path_.c_str(), path_.c_str()) == 0) return;
  if (errno == EEXIST) fail(errno);
  // Without hard links, an empty file claims the name for a moment.
  const int claim = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (claim < 0) fail(errno);
  close(claim);
  if (rename(draft_path_.c_str(), path_.c_str()) == 0) return;
  const int cause = errno;
  unlink(path_.c_str());
  fail(cause);
}

void NewFile::finish_durably() {
  sync();
  finish();
  File(std::filesystem::absolute(path_).parent_path(), O_RDONLY).sync();
}

void NewFile::fail(int error) const {
  const std::string name = printable(path_.string());
  if (error == EEXIST) throw Error("{} exists already; remove it or choose another name", name);
  throw Error("cannot write {}: {}", name, std::strerror(error));
}

}  // namespace laggard::format
