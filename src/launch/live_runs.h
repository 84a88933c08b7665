// Finds the cluster file of a live `laggard run` from what its user knows of it. Main thread only.
#pragma once

#include <filesystem>
#include <string>

namespace laggard::launch {

// This process's job, as its batch system numbers it. Empty outside one.
std::string own_job_number();

// `name` is the run's working folder, a folder above that, or its job's number. Anything else is
// taken for the cluster file itself. Throws Error unless exactly one run fits.
std::filesystem::path find_cluster_file(const std::string& name);

}  // namespace laggard::launch
