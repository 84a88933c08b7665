# `exit(1)` counted as a finish if a library's constructor had started the static recorder

**Found by** An independent test of the first round of fixes.

**How it showed** The failed rank's half step was saved as whole, and its later ones as zero.

**Cause** The fix for unloaded plug-ins used `__cxa_atexit`. A handler that is registered before `main` is run by the
library's destructors, with status 0.

**Fix** An object that was there at the start uses `on_exit` again. [A second
fix](unloaded_plug_in_counts_as_a_death.md) told all of those from plug-ins.

**Test** `static_recorder_in_library_takes_failure_for_finish.py`.
