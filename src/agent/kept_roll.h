// An agent's memory of the roll, as a file in its ring folder. It outlasts a restart of every role,
// for a root whose stores were restored. Nothing else rests on it, so a failure only loses it. One
// thread.
#pragma once

#include <filesystem>
#include <string>

#include "format/trace.pb.h"

namespace laggard::tree {

class KeptRoll {
 public:
  // A folder may be used again. So the file is bound to the run, and to when its first ring was
  // opened.
  KeptRoll(const std::filesystem::path& rings, const std::string& run, int64_t opened_unix_ns);

  // Empty if there is none, or it is damaged or another launch's.
  format::Ledger read() const;
  void write(const format::Ledger& ledger) const;

 private:
  uint64_t checksum_of(const std::string& bytes) const;

  std::filesystem::path path_;
  std::string owner_;
};

}  // namespace laggard::tree
