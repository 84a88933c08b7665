// A small message on disk that changes atomically. The file has two checksummed slots, which are
// written in turn, so a torn write leaves the earlier message. It never grows after its first
// write, so it can still be written on a full disk. One thread at a time.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>

#include "store/disk.h"

namespace laggard::store {

inline constexpr uint32_t kLayoutVersion = 1;
// That of a removed run's state. An earlier release would forget the removal, so it must not start.
inline constexpr uint32_t kLayoutWithRemoval = 2;

// What it means if the disk fails and neither slot is intact.
enum class Unreadable { kThrows, kIsLost };

class SlotFile {
 public:
  // `folder` is synced when the file is first written.
  SlotFile(Disk& disk, std::string folder, const std::string& name);

  // Reads the latest intact message, and returns whether there is one. Throws Error if the file was
  // written in a later version of the layout.
  bool load(google::protobuf::MessageLite& message, Unreadable unreadable = Unreadable::kThrows);
  // Returns once the message is synced.
  void save(const google::protobuf::MessageLite& message, uint32_t version = kLayoutVersion);
  // Whether both slots are intact. May be called from any thread.
  bool is_whole() const;

  const std::string& path() const { return path_; }

 private:
  Disk& disk_;
  std::string folder_;
  std::string path_;
  uint64_t sequence_ = 0;
};

}  // namespace laggard::store
