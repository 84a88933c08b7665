// Tells a process under `laggard run` that the tracer on its host has ended. Any thread.
#pragma once

namespace laggard {

// False if that ring folder has yet to get a supervisor, or is one that needs none.
bool is_supervisor_gone(const char* folder);

// For callers that wait for room. The first folder that is given is watched.
void watch_supervisor(const char* folder);
// Whether it has been gone for far longer than a new one takes. It looks once a second at most.
bool is_supervisor_gone_for_good();

}  // namespace laggard
