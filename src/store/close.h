// Ending a run that was killed outright, on live stores or from the folders that they left.
// These calls block, and throw Error if they cannot do it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "format/trace.pb.h"
#include "net/cluster.h"

namespace laggard::store {

class Remains;

struct Closed {
  std::string run;
  uint64_t steps = 0;
  bool had_ended = false;
  bool may_lack_windows = false;
  bool is_from_copies = false;  // Of folders, which the stores may have gone on with.
  std::string damage;           // See Remains::damage(). The file has what is left.
};

// Ends `run` after its last saved window, unless it has ended. Refuses while it has a live root,
// or if the cluster file is that of another run of this name.
Closed close_run(const net::Cluster& cluster, const std::string& run);

// Writes a new trace file with all of `run` that one to three data folders hold, and an end.
// `run` may be empty if they hold only one. The folders are not changed.
Closed close_from_folders(const std::vector<std::filesystem::path>& folders, std::string run,
                          const std::filesystem::path& out);

// Makes the folders `copies`, each with all of `remains`, so that new stores can go on from there.
// An end that `close` made is left out, since rows may have come after it. `note` gets the
// manifest of each record that is copied.
void copy_to_new_stores(Remains& remains, const std::vector<std::filesystem::path>& copies,
                        const std::function<void(const format::Manifest&)>& note);

// Writes a new trace file with all of `remains`, and an end. `amend` may change each manifest, but
// only the end's in size.
Closed write_trace_file(Remains& remains, const std::filesystem::path& out,
                        const std::function<void(format::Manifest&)>& amend = {});

}  // namespace laggard::store
