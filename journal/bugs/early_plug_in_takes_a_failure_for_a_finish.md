# A plug-in that began before `main` takes `exit(1)` for a finish

**Found by** Reading [an earlier fix](unloaded_plug_in_counts_as_a_death.md).

**How it shows** A library's constructor loads a plug-in that has the static recorder. A rank exits with 1 and is saved as finished.

**Cause** Handlers that are older than `main` run with the destructors, which are told no status. So they do when the plug-in is unloaded.

**Fix** It is open, and nothing was built. `on_exit` has the status, but its handler would outlive the plug-in's code, and keeping the plug-in loaded would change the program. The shared recorder has no such fault.

**Test** `tests/bugs/ends/early_plug_in_takes_a_failure_for_a_finish.py`, which is expected to fail.
