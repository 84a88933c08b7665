// A file that appears whole or not at all, and that never replaces another. One thread at a time,
// except for write_at().
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "format/file.h"

namespace laggard::format {

// Gives a finished file the name `path`, which it may then have beside its old one. Returns false
// if that name is taken, and throws Error on any other failure.
bool give_name(const std::filesystem::path& draft, const std::filesystem::path& path);

// A name in that folder that no file has.
std::filesystem::path draft_name_in(const std::filesystem::path& folder);

// Every method throws an Error that names the file and the cause.
class NewFile {
 public:
  // Who may use the file: whomever the umask lets, or only its owner.
  enum class Access : uint8_t { kByUmask, kPrivate };

  // Refuses at once if `path` exists.
  explicit NewFile(std::filesystem::path path, Access access = Access::kByUmask);
  // Removes the draft.
  ~NewFile();

  // Throws if such a file could not be made now, and leaves nothing behind.
  static void check(const std::filesystem::path& path) { const NewFile trial(path); }
  // A draft may hold many gigabytes, so it must not outlive a Ctrl-C. For a program that makes one
  // file at a time, and has no other use for the signals that end it.
  static void remove_drafts_on_signal();

  void append(std::string_view bytes);
  void write_at(uint64_t offset, std::string_view bytes) const { draft_->write(offset, bytes); }
  // Waits until the bytes are on the disk. For files that cannot be made again.
  void sync() const { draft_->sync(); }
  // Gives the file its name.
  void finish();
  // The same, such that bytes and name outlast a power loss.
  void finish_durably();

  // Where the bytes lie until then, beside `path`.
  const std::string& draft_path() const { return draft_path_; }

 private:
  std::filesystem::path path_;
  std::string draft_path_;
  std::optional<File> draft_;
  uint64_t appended_bytes_ = 0;
};

}  // namespace laggard::format
