// How much of a store's disk its segments may take. Only a growing log settles them, so the logs'
// room comes first. Any thread.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "store/disk.h"
#include "store/protocol.h"

namespace laggard::store {

// `room_bytes` are free or hold segments, and the logs' budgets allow them `owed_bytes` more.
uint64_t room_for_segments(uint64_t room_bytes, uint64_t owed_bytes);

// The segments of one run take no more than this on a store, however much room its disk has.
uint64_t cap_on_segments(uint64_t budget_bytes);

class SegmentRoom {
 public:
  using Logs = std::map<std::string, Mark>;  // The commit marks of the runs that may grow.

  explicit SegmentRoom(Disk& disk) : disk_(disk) {}

  // Throws Error if the segments of `run` must not take so many bytes. `logs` has that run, unless
  // the store has never heard of it.
  void require_within_cap(const std::string& run, uint64_t bytes, const Logs& logs);
  // Writes a new file in the folder of segments. Throws Error if the logs may need its room.
  void write(const std::string& path, std::string_view bytes, const Logs& logs);

 private:
  struct Budget {
    uint64_t origin = 0;  // Of the log that it was read from.
    uint64_t bytes = 0;
  };

  uint64_t budget_of(const std::string& run, const Mark& committed);
  uint64_t owed_to(const Logs& logs);
  uint64_t held_bytes() const;
  void try_room(const std::string& path, uint64_t bytes, uint64_t owed_bytes);

  Disk& disk_;
  std::mutex mutex_;  // Two segments must not both count on the same room.
  std::map<std::string, Budget> budgets_;
  uint64_t tried_bytes_ = 0;  // So many more were found to leave the logs their room.
};

}  // namespace laggard::store
