// The files of one launch among a host's rings. Its path files begin in the folder of the job's
// first launch, `first`, which holds those of the later ones. Any thread. Nothing throws.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "launch/launch.pb.h"

namespace laggard::launch {

// What its processes have left there for the coordinator.
void read_signs(const std::filesystem::path& folder, wire::RingSet& set);
// How many earlier launches on this host differ from the folder's in nothing that a launcher tells.
uint32_t earlier_namesakes(const std::filesystem::path& folder);
// Reads the set's `master`. Other hosts know this one by `ip_address`.
void read_master(const std::filesystem::path& folder, const std::string& ip_address,
                 wire::RingSet& set);
// How long ago torchrun started the folder's processes. Empty under any other launcher.
std::optional<std::chrono::nanoseconds> age_of_workers(const std::filesystem::path& folder);

// Links the path files into the launch's own folder, where no agent has done so.
void gather_path_files(const std::filesystem::path& first, const std::filesystem::path& folder);

// Frees the memory of its rings and path files.
void free_launch_files(const std::filesystem::path& first, const std::filesystem::path& folder);

}  // namespace laggard::launch
