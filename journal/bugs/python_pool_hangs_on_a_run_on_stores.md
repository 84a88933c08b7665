# Forked Python workers hung on a run on stores

**Found by** An independent test of the readers.

**How it showed** Workers of `multiprocessing.Pool` gave neither an answer nor an error, if their parent had opened the run with `cluster=`.

**Cause** Each used the parent's idle sessions, and so shared its event loops and TLS connections.

**Fix** A process that finds another's sessions leaves them untouched, also at its end, and opens its own.

**Test** `tests/bugs/readers/python_pool_hangs_on_a_run_on_stores.py`, which fails without the fix.
