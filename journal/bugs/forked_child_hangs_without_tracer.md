# Without a tracer, a forked child could hang in `laggard_region`

**Found by** An independent test of the libraries.

**How it showed** A child waited for ever if another thread was naming a region at the fork.

**Cause** The handler for forks was registered only once recording began.

**Fix** It is registered when the library is loaded, and renews the lock.

**Test** `forked_child_hangs_without_tracer.py`.
