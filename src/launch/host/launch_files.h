// The files of one launch among a host's rings. Its path files begin in the folder of the job's
// first launch, `first`, which holds those of the later ones. Any thread. Nothing throws.
#pragma once

#include <filesystem>

namespace laggard::launch {

// Links them into the launch's own folder, where no agent has done so.
void gather_path_files(const std::filesystem::path& first, const std::filesystem::path& folder);

// Frees the memory of its rings and path files.
void free_launch_files(const std::filesystem::path& first, const std::filesystem::path& folder);

}  // namespace laggard::launch
