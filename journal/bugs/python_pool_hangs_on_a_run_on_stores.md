# Forked Python workers hung on a run on stores

**Found by** An independent test of the readers.

**How it showed** Workers of `multiprocessing.Pool` gave neither an answer nor an error, if their parent had opened the run with `cluster=`.

**Cause** Each used the parent's idle sessions, and so shared its event loops and TLS connections.

**Fix** A process that finds another's sessions leaves them untouched, also at its end, and opens its own.

**Test** `tests/bugs/readers/python_pool_hangs_on_a_run_on_stores.py`, which fails without the fix.

**Later** The script once crashed after its verdict, and not again in 80 runs. The kernel's log put the fault in OpenSSL's handler for a thread's end, on a freed list.
We ask OpenSSL not to clean up at the exit, but that does nothing once Python's `hashlib` has started it. We infer that a worker ended while the clean-up freed
its state. An event loop now leaves no such state on its thread. The unit test checks that, and does not reproduce the race.
