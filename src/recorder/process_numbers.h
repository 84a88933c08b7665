// A process in a container has other numbers there than here. Any thread.
#pragma once

#include <cstdint>
#include <filesystem>

#include "recorder/library/process.h"

namespace laggard {

// This process's number for a thread of that one. Zero if it has ended, or is out of reach.
int number_here(const ProcessId& process, int64_t own_number);

// What the thread with that folder in /proc calls itself, or zero.
int own_number_of(const std::filesystem::path& task);

// The same process, such that has_ended() can tell, unless it is out of this one's sight.
// `is_on_this_host` says that it is known to have run under the present kernel.
ProcessId as_seen_here(const ProcessId& process, bool is_on_this_host);

// A process with its number that has ended for certain.
ProcessId as_ended(const ProcessId& process);

}  // namespace laggard
