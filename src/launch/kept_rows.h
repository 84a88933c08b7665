// Rows that could not be saved before their job ended. Each host copies its rings to disk, and
// later they go through agents, aggregators and stores like any others. These calls block, and
// throw if they fail. Any thread.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "launch/process/shell_words.h"
#include "launch/ring_copy.h"

namespace laggard::launch {

// Where rows may be kept, each host's in a folder of its name: beside the trace, because the
// working folder may be what has failed, or else in the launch's spare folder. It touches no disk.
std::vector<std::filesystem::path> rows_folders_of(const wire::Launch& launch);
// The last resort, in this host's ring folder.
std::filesystem::path rows_in_memory(const wire::Launch& launch);
// Those of all three that exist, and are neither links nor another user's.
std::vector<std::filesystem::path> own_rows_folders_of(const wire::Launch& launch);
std::filesystem::path spare_folder_for(const std::filesystem::path& rings);
std::filesystem::path make_spare_folder(const wire::Launch& launch);

struct Detour {
  std::string text;           // Where the rows are and why, unless they are beside the trace.
  bool is_in_memory = false;  // No disk had room, so the ring folder must stay.
};
Detour keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                         const std::filesystem::path& rings);
// A host that was cut off before it heard of the launch keeps its rows under another name. This
// puts them with the others, if they can be no other launch's. Does not throw.
void adopt_stray_rows(const wire::Launch& launch);
// Those of all hosts if `host` is empty. Does not throw.
void discard_kept_rows(const wire::Launch& launch, const std::string& host);

// What those folders hold. Any of them may be absent. A ring that is cut short or damaged counts as
// absent, since a sound copy may yet come.
struct KeptRows {
  struct Host {
    std::filesystem::path folder;
    std::vector<IndexEntry> rings;  // A rank is in only one list, though it may be given twice.
    bool has_unchecked_names = false;
  };

  // Throws Error if they are of different runs.
  explicit KeptRows(const std::vector<std::filesystem::path>& rows);

  bool are_of_all_ranks() const { return rings > 0 && rings >= ranks; }
  // Why the files that name some rank's code cannot be trusted. Empty if they can.
  std::string doubt_about_names() const;

  std::vector<Host> hosts;
  std::string identity;  // The run's. Release 1.0 wrote none.
  Arguments settings;    // The aggregators' flags.
  uint32_t ranks = 0;    // Of the launch.
  size_t rings = 0;      // How many of those have rows here.
  Released released;
};

}  // namespace laggard::launch
