// Tells the process's own recorder of the ends that it must know about. Any thread.
#pragma once

namespace laggard {

// Has `finish` called when the calling thread ends, when any thread calls exit(0), and when this
// copy of the library is unloaded. It is never called on two threads at once. After any other
// status the agent reports that the process died. Call this once.
void finish_at_ends(void (*finish)());

}  // namespace laggard
