// The coordinator's notes on its launches. They lie in a file in the memory of `laggard run`, which
// so can start a successor, and say how to complete a trace. One thread.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "launch/launch.pb.h"
#include "launch/process/memory_file.h"

namespace laggard::launch {

class LaunchNotes {
 public:
  // Where the next coordinator adds its notes. The last one must be dead. Throws Error on failure.
  std::filesystem::path new_file();
  // Of each launch, in order.
  std::vector<wire::LaunchNote> latest();

  // From the coordinator, which has that file open at `descriptor`.
  static void add(int descriptor, const wire::LaunchNote& note);

 private:
  std::optional<MemoryFile> file_;
  std::map<uint32_t, wire::LaunchNote> latest_;
};

}  // namespace laggard::launch
