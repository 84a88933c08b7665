// The data folder of a job's own store lies beside the trace, where the job may delete it with its
// old output. This holds the logs open, goes on reading them, and puts them back. Any thread.
#pragma once

#include <chrono>

#include "store/disk.h"

namespace laggard::store {

// `disk` is that of `folder`. Its files come back only if the folder above went too, since `laggard
// run` removes single stores' folders itself. Writes fail for `patience` before that, so that
// whoever is removing it can finish, and stop the store if that is the plan.
std::unique_ptr<Disk> guard_folder(std::unique_ptr<Disk> disk, const std::filesystem::path& folder,
                                   std::chrono::nanoseconds patience = std::chrono::seconds(3));

}  // namespace laggard::store
