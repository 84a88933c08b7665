// The data folder of a job's own store lies beside the trace, where the job may delete it with its
// old output. This holds the logs open, goes on reading them, and puts them back. Any thread.
#pragma once

#include <chrono>

#include "store/disk.h"

namespace laggard::store {

// `disk` is that of `folder`. Its files stay away if it alone was removed, which `laggard run`
// does itself. Writes fail for `patience` before they come back, so that
// whoever is removing it can finish, and stop the store if that is the plan.
std::unique_ptr<Disk> guard_folder(std::unique_ptr<Disk> disk, const std::filesystem::path& folder,
                                   std::chrono::nanoseconds patience = std::chrono::seconds(3));

}  // namespace laggard::store
