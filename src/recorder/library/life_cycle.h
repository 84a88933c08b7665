// Tells the process's own recorder of the ends that it must know about. Any thread.
#pragma once

namespace laggard {

// Whether this copy of the library came by dlopen, and may be unloaded.
bool is_in_plug_in();

// Has `leave` called when the calling thread ends, and `finish` when any thread calls exit(0) or
// this copy is unloaded. They are never called at once, nor after that. After any other status the
// agent reports that the process died. Call this once.
void watch_ends(void (*leave)(), void (*finish)());

}  // namespace laggard
