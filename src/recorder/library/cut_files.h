// Keeps the program alive when a file that it has mapped for the tracer is cut short. The kernel
// then answers an access with SIGBUS, and the handler puts an empty page of the process's own
// there. Any other SIGBUS goes where it went before. Any thread.
#pragma once

#include <cstddef>

namespace laggard {

struct GuardedFile;

// The handler calls `on_first_page`, unless that is null, once it has replaced the first page.
// Returns null if there is no memory. Then the mapping is not guarded.
GuardedFile* guard_file(void* memory, size_t bytes, void (*on_first_page)(void* page));
// Before it is unmapped. It takes null too.
void stop_guarding(GuardedFile* file);

}  // namespace laggard
