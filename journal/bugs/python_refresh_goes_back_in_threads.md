# With threads, Python's `refresh()` can go back to fewer steps

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** Eight threads that refreshed one live trace saw `steps` fall 11 times in 15 s.

**Cause.** A thread that asked earlier and returned later replaced the newer snapshot.

**Fix.** A snapshot is replaced only by a longer one, under a lock that is not held while the stores are asked.

**Test.** `tests/bugs/readers/python_refresh_goes_back_in_threads.py`.
