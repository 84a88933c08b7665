// Gives the trace of a stripped program its names afterwards. One thread at a time.
#pragma once

#include <filesystem>
#include <span>

#include "format/log_source.h"
#include "format/new_file.h"

namespace laggard::paths {

// Copies the trace, with the names that unstripped copies or debug files have for its offsets, and
// returns how many functions it named. Throws Error if the trace is damaged, or a file is of a
// build that it does not know.
size_t copy_with_names(format::LogSource& trace, std::span<const std::filesystem::path> files,
                       format::NewFile& copy);

}  // namespace laggard::paths
