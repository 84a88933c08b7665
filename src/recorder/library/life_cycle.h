// Tells recorders of the ends that they must know about. Any thread.
#pragma once

namespace laggard {

// Whether this copy of the library came by dlopen, and may be unloaded.
bool is_in_plug_in();

// Has `leave` called when the calling thread ends, and `finish` when any thread calls exit(0) or
// this copy is unloaded. They are never called at once, nor after that. Call this once. If
// `goes_on` holds at the exit, `finish` waits for the program's other handlers and destructors,
// unless this copy is in a plug-in.
void watch_ends(void (*leave)(), void (*finish)(), bool (*goes_on)());
// Call this when `goes_on` may have ceased to hold. A finish that has waited then comes at once.
void review_exit();

// Has `finish` called after exit(0) has run the program's handlers and destructors, or when this
// copy is unloaded. Call this once.
void after_good_exit(void (*finish)());

// Has `note` called with what is known of the process's status, as it exits in any way that can be
// seen from inside. That may be in a signal handler, and in a child of fork or vfork.
enum class Recorders : bool { kOfProcess, kHandles };
void watch_status(Recorders whose, void (*note)(bool has_failed));
void tell_status(int status);

}  // namespace laggard
