// Tells the process's own recorder of the ends that it must know about. Any thread.
#pragma once

namespace laggard {

// Has `leave` called when the calling thread ends, and `finish` when any thread calls exit(0). They
// are never called at once, nor after this copy of the library is unloaded. After any other status
// the agent reports that the process died. Call this once.
void watch_ends(void (*leave)(), void (*finish)());

}  // namespace laggard
