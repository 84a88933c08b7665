// A second copy of what all the rows in a folder of kept rings depend on: its index, each
// ring's header and regions, and the whole files that name an unmodified program's code. Pieces
// have checksums, so damage to one costs only its step. These have none, but the copy has. One
// thread at a time.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "launch/ring_heads.pb.h"

namespace laggard::launch {

class RingHeads {
 public:
  static constexpr const char* kFileName = "heads";

  RingHeads() = default;
  // It has none if that folder's file is damaged or absent. Release 1.2 wrote none.
  explicit RingHeads(const std::filesystem::path& folder);

  // Takes the head of a file with these bytes, if it has one.
  void add(const std::string& name, std::string_view bytes);
  std::string file_bytes() const;

  // Then nothing can be checked against it.
  bool is_damaged() const { return is_damaged_; }
  // The files of which it has all.
  std::vector<std::string> whole_files() const;
  // Puts the head of that file in the place of its first bytes.
  void mend(const std::string& name, std::string& bytes) const;

 private:
  wire::Heads heads_;
  bool is_damaged_ = false;
};

}  // namespace laggard::launch
