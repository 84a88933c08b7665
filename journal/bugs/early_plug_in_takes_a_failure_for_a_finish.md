# A plug-in that began before `main` takes `exit(1)` for a finish

**Found by** Reading [an earlier fix](unloaded_plug_in_counts_as_a_death.md).

**How it shows** A library's constructor loads a plug-in that has the static recorder. A rank exits with 1 and is saved as finished.

**Cause** Handlers that are older than `main` run with the destructors, which are told no status. So they do when the plug-in is unloaded.

**Fix** If its handlers are still due when its destructors run, the plug-in asks `backtrace` whether `exit` is among its callers. If so, the ring is left open, and the process's status decides.

| Option | Why not |
|---|---|
| A handler for the main thread, which `exit` runs first. It was the C library's `sem_post`, so as to outlive the plug-in | Built first. It missed an `exit` on any other thread |
| A handler of our own, or one of `on_exit` | The first keeps the plug-in loaded, and the second outlives its code |
| `_Unwind_Backtrace` | Every program with the static recorder would need `libgcc_s` at its start. `backtrace` loads it only here |

**Test** `tests/bugs/ends/early_plug_in_takes_a_failure_for_a_finish.py`.
