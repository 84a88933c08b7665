// Rows that could not be saved before their job ended. Each host seals its rings in a segment on
// disk, from which salvage completes the run. These calls block, and throw if they fail. Any
// thread.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launch/launch.pb.h"

namespace laggard::launch {

// Where rows may be kept, each host's in a file of its name: beside the trace, because the working
// folder may be what has failed, or else in the launch's spare folder. It touches no disk.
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
// It renews a file that lacks what the rings have by now.
Detour keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                         const std::filesystem::path& rings);
// It reads them back. A file that someone has moved away is no flaw.
bool has_flawed_rows_on_disk(const wire::Launch& launch, const std::string& host);
// A host that was cut off before it heard of the launch keeps its rows under another name. This
// puts them with the others, if they can be no other launch's. Does not throw.
void adopt_stray_rows(const wire::Launch& launch);
// Those of all hosts if `host` is empty. Does not throw.
void discard_kept_rows(const wire::Launch& launch, const std::string& host);

}  // namespace laggard::launch
