// Writing a launch's trace, by whatever way is left. It blocks, and does not throw. Any thread.
#pragma once

#include <filesystem>
#include <string>

#include "launch/launch.pb.h"

namespace laggard::launch {

// It never replaces a file: if another job has taken the trace's name, it uses the next free one.
wire::Outcome write_trace_of(const wire::Launch& launch, const std::filesystem::path& secret_file);
// The same for a host that cannot know whether the run is over. It throws, and leaves no file in
// the way of a better one, unless every rank's end is among the kept rows and the trace is whole.
wire::Outcome write_whole_trace_of(const wire::Launch& launch,
                                   const std::filesystem::path& secret_file);

// A sentence with the command that does the same later. It touches no disk.
std::string how_to_complete(const wire::Launch& launch, const std::filesystem::path& out,
                            bool with_agents_rows = false);

// As Platform::write_interim_trace. Throws if it fails.
void write_interim_trace_of(const wire::Launch& launch, const std::filesystem::path& secret_file);
bool is_interim_trace(const wire::Launch& launch, const std::filesystem::path& trace);

}  // namespace laggard::launch
