// Ending a run that was killed outright, on live stores or from the folders that they left.
// These calls block, and throw Error if they cannot do it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "net/cluster.h"
#include "store/disk.h"

namespace laggard::store {

struct Closed {
  std::string run;
  uint64_t steps = 0;
  bool had_ended = false;
  bool may_lack_windows = false;
};

// Ends `run` after its last saved window, unless it has ended. Refuses while it has a live root.
Closed close_run(const net::Cluster& cluster, const std::string& run);

// Writes a new trace file with all of `run` that one to three data folders hold, and an end.
// `run` may be empty if they hold only one. The folders are not changed.
Closed close_from_folders(const std::vector<std::filesystem::path>& folders, std::string run,
                          const std::filesystem::path& out, InUse in_use = InUse::kRefuse);

// Makes the folders `copies`, each with all of `run` that `folders` hold, so that new stores can go
// on from there. `folders` are not changed, and may be in use or hold nothing.
void copy_to_new_stores(const std::vector<std::filesystem::path>& folders, const std::string& run,
                        const std::vector<std::filesystem::path>& copies);
// The same from live stores. If two cannot be had, it copies the most that any one holds.
void copy_to_new_stores(const net::Cluster& cluster, const std::string& run,
                        const std::vector<std::filesystem::path>& copies);

}  // namespace laggard::store
