# `close --run NAME --data` ignored the name

**Found by** a second independent test of the operator's tools.

**How it showed** It wrote the trace of the folders' only run, which was another.

**Cause** Only the positional name was passed on.

**Fix** Either names the run, and two different names are refused.

**Test** `tests/bugs/salvage/close_run_flag_ignored_with_data.py`.
