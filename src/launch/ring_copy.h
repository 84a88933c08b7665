// Copies a ring folder to disk, with holes in the place of the rows that are already saved, and
// of all that was copied from a program's stack. The processes may still be recording. It blocks,
// and throws if it fails. Any thread.
#pragma once

#include <filesystem>

namespace laggard::launch {

// Only its files, since the folders in it are those of other launches. They are synced.
void copy_ring_folder(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace laggard::launch
