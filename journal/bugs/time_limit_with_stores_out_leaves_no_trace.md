# At a time limit with the stores silent, the trace came after SIGKILL

**Found by** an independent test of the mended stores and salvage.

**How it showed** The program went on after SIGTERM, and 30 s later there was no file and no command.

**Cause** The 15 s of grace and the 12 s before a hurried run is abandoned added up.

**Fix** If saving is stuck or ranks are missed, the 12 s count from the signal.

**Test** `tests/bugs/salvage/time_limit_with_stores_out_leaves_no_trace.py`.
