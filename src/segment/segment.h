// A segment that has been opened. It keeps only its head in memory, so that those of thousands of
// hosts can be read side by side. Any thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "segment/segment.pb.h"

namespace laggard::segment {

class Segment {
 public:
  using Shared = std::shared_ptr<const Segment>;
  // How much of a process's pieces is there. The worst comes first.
  enum class Soundness { kCutShort, kDamaged, kSound };

  // Returns fewer bytes at the end. Any thread may call it.
  using Read = std::function<std::string(uint64_t offset, uint64_t bytes)>;

  // These three throw Error unless one of its heads is sound, and of a version that this one reads.
  Segment(Read read, uint64_t size, std::string name = "it");
  static Shared of_bytes(const std::shared_ptr<const std::string>& bytes);
  static Shared of_file(const std::filesystem::path& path);

  const stored::Head& head() const { return head_; }
  uint64_t size() const { return size_; }
  std::string bytes() const { return read_(0, size_); }
  const stored::Origin& origin() const { return head_.origin(); }
  // `process` is a place in the head's list. The first reads all its pieces.
  Soundness check(size_t process) const;
  // Whether check() has found it so. Then a piece that seems damaged was only read badly.
  bool was_sound(size_t process) const { return was_sound_[process]; }
  const std::string& name() const { return name_; }  // For people.
  // Returns fewer bytes at the end of its pieces. Throws Error if the file has gone.
  std::string read_pieces(size_t process, uint64_t offset, uint64_t bytes) const;

 private:
  bool take_head(uint64_t frame_offset, uint64_t size);

  const Read read_;
  const uint64_t size_;
  const std::string name_;
  stored::Head head_;
  std::vector<uint64_t> offsets_;  // Of each process's pieces.
  mutable std::vector<std::atomic<bool>> was_sound_;
};

}  // namespace laggard::segment
