# `exit(1)` counted as a finish if a library's constructor had started the static recorder

**Found by** An independent test of the first round of fixes.

**How it showed** The failed rank's half step was saved as whole, and its later ones as zero.

**Cause** The fix for unloaded plug-ins used `__cxa_atexit`. A handler that is registered before `main` is run by the
library's destructors, with status 0.

**Fix** An object that was there at the start uses `on_exit` again. Elsewhere a call by the destructors finishes
nothing, so a plug-in must call `laggard_finish` before it is unloaded. A library that comes after the loader in its
list cannot be told from a plug-in. If its constructor starts the recorder, even `exit(0)` is then a marked death.

**Test** `static_recorder_in_library_takes_failure_for_finish.py`.
