// A file beside a trace, TRACE.sums, with named parts that readers have worked out from the trace.
// Each can be made again, so one that is stale, damaged or another user's reads as missing. Any
// number of threads and processes may use it at once.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "format/log_source.h"

namespace laggard::format {

// A source whose records are those of a file.
class FileBacked {
 public:
  virtual ~FileBacked() = default;
  // Empty if there is none after all.
  virtual std::filesystem::path file() const = 0;
};

// Empty unless the source has one.
std::filesystem::path file_of(const LogSource& source);

class SideFile {
 public:
  // `key` stands for all of the trace's contents, and for the rules by which parts are made.
  SideFile(std::filesystem::path trace, uint64_t key) : trace_(std::move(trace)), key_(key) {}

  std::filesystem::path path() const { return trace_.string() + ".sums"; }
  // A name has at most eight bytes.
  std::optional<std::string> read(std::string_view name) const;
  // Keeps the other parts. Throws Error if it cannot be written, or would pass `most_bytes`.
  void write(std::string_view name, std::string_view bytes, uint64_t most_bytes) const;

 private:
  std::filesystem::path trace_;
  uint64_t key_;
};

}  // namespace laggard::format
