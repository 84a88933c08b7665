# After a progress thread was cancelled in its nap, all blocking was `MPI on other threads`

**Found by** an independent test of the new booking.

**How it showed** 4 s of output were a wait.

**Cause** The nap never ended, so the threads' stopwatch ran for ever.

**Fix** An unwinding ends a nap, as it ends a call.

**Test** `tests/bugs/threads/cancelled_progress_thread_hides_io.py`.
