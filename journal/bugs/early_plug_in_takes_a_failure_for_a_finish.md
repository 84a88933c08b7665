# A plug-in that began before `main` takes `exit(1)` for a finish

**Found by** Reading [an earlier fix](unloaded_plug_in_counts_as_a_death.md).

**How it shows** A library's constructor loads a plug-in that has the static recorder. A rank exits with 1 and is saved as finished.

**Cause** Handlers that are older than `main` run with the destructors, which are told no status. So they do when the plug-in is unloaded.

**Fix** `exit` first runs its thread's handlers. The plug-in gives the main thread one that is the C library's `sem_post`, and so outlives it. If that has run when the destructors come,
the process is exiting, the ring is left open, and its status decides. A handler of our own would keep the plug-in loaded, and one of `on_exit` would outlive its code.

**Still open** If another thread calls `exit`, nothing tells that from unloading.

**Test** `tests/bugs/ends/early_plug_in_takes_a_failure_for_a_finish.py`.
