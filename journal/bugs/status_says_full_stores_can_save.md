# `status` said that full stores can save

**Found by** an independent test of the stores and the operator's tools.

**How it showed** It exited with 0 while nothing was saved.

**Cause** It counted the stores that serve.

**Fix** A store whose writes are failing no longer counts for saving. It still does for reading, and for the exit status
of `runs`.

**Test** `tests/bugs/stores/status_says_full_stores_can_save.py`.
