#include "format/new_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <utility>

#include "model/text.h"

namespace laggard::format {
namespace {

bool removes_drafts = false;
std::array<char, PATH_MAX> latest_draft;

[[noreturn]] void fail(const std::filesystem::path& path, int error) {
  const std::string name = printable(path.string());
  if (error == EEXIST) throw Error("{} exists already; remove it or choose another name", name);
  throw Error("cannot write {}: {}", name, std::strerror(error));
}

}  // namespace

bool give_name(const std::filesystem::path& draft, const std::filesystem::path& path) {
  // Unlike rename, link never replaces.
  if (link(draft.c_str(), path.c_str()) == 0) return true;
  if (errno == EEXIST) return false;
  // Without hard links, an empty file claims the name for a moment.
  const int claim = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (claim < 0 && errno == EEXIST) return false;
  if (claim < 0) fail(path, errno);
  close(claim);
  if (rename(draft.c_str(), path.c_str()) == 0) return true;
  const int cause = errno;
  unlink(path.c_str());
  fail(path, cause);
}

std::filesystem::path draft_name_in(const std::filesystem::path& folder) {
  std::random_device random;
  return folder / fmt::format("laggard-draft-{:08x}{:08x}", random(), random());
}

NewFile::NewFile(std::filesystem::path path, Access access)
    : path_(std::move(path)), draft_path_(draft_name_in(path_.parent_path())) {
  struct stat facts {};
  if (lstat(path_.c_str(), &facts) == 0) fail(path_, EEXIST);
  if (errno != ENOENT) fail(path_, errno);
  const int descriptor = open(draft_path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC,
                              access == Access::kPrivate ? 0600 : 0666);
  if (descriptor < 0) fail(path_, errno);
  draft_.emplace(descriptor, path_);
  if (removes_drafts) std::snprintf(latest_draft.data(), PATH_MAX, "%s", draft_path_.c_str());
}

void NewFile::remove_drafts_on_signal() {
  removes_drafts = true;
  const auto remove_and_die = [](int signal) {
    unlink(latest_draft.data());
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  };
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGXFSZ}) {
    // Under nohup, a hang-up stays ignored.
    if (std::signal(signal, remove_and_die) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

NewFile::~NewFile() {
  draft_.reset();  // NFS keeps an open file under another name.
  unlink(draft_path_.c_str());
}

void NewFile::append(std::string_view bytes) {
  write_at(appended_bytes_, bytes);
  appended_bytes_ += bytes.size();
}

void NewFile::finish() {
  draft_->close();
  if (!give_name(draft_path_, path_)) fail(path_, EEXIST);
}

void NewFile::finish_durably() {
  sync();
  finish();
  File(std::filesystem::absolute(path_).parent_path(), O_RDONLY).sync();
}

}  // namespace laggard::format
