# A rank that polled its own window was saved as working

**Found by** an independent test of the fixes, by a model.

**How it showed** A loop of `MPI_Win_lock`, a load and `MPI_Win_unlock` had 0.82 s of work, for a true 0.30.

**Cause** [An earlier fix](work_between_puts_is_a_wait.md) took only loops with a one-sided read for polling.

**Fix** Four calls on the window in a row, with no write, begin one too.

**Test** `tests/bugs/polls/polls_of_own_window_are_work.py`, and `src/paths/polling_loop_test.cc`.

**Still open** If another process takes the rank's core between two such calls, that time is saved as work. The script shows it on a shared core.
