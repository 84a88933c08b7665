// A second copy of what all the rows in a folder of kept rings depend on: its index, and each
// ring's header and regions. Pieces have checksums, so damage to one costs only its step. These
// have none, but the copy has. One thread at a time.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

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

  // Puts the head of that file in the place of its first bytes.
  void mend(const std::string& name, std::string& bytes) const;

 private:
  wire::Heads heads_;
};

}  // namespace laggard::launch
