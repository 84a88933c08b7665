# An uneven pool whose workers wait with a time limit looked even

**Found by** an independent test of [the fix for even pools](even_pool_is_called_uneven.md), which caused it.

**How it showed** Tasks of 60, 10 and 10 ms had no `(idle threads)`, where 57 to 62% are due.

**Cause** Python's lock was known by its limit of time, so every timed wait counted as blocked.

**Fix** The lock is known by its address.

**Test** `TeamWatch.AThreadInAnyFutexButPythonsLockIsIdle`. The tester's script needs a free core for each thread, so it is not in the suite.
