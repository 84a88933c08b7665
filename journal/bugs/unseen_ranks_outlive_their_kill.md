# Killed ranks that the tracer could not see went on getting ticks

**Found by.** What [an earlier fix](close_rows_invents_time_for_killed_ranks.md) left.

**How it showed.** With `run` in a container of its own, ranks that lived for 6.7 s were saved for 24.7 s.

**Cause.** Only /proc told of a death, and a process that is not in it counted as alive.

**Fix.** A process locks its ring's file. Its mapping keeps the lock, so no descriptor stays open for the program to
close. The agent tries that lock for a process that it cannot see. The recorder checks that the lock has outlasted the
descriptor, which it does not on every file system, and notes that in the ring. Cost: four system calls at set-up.
Left: earlier static recorders take no lock. That a forked child kept it was [mended later](forked_child_keeps_an_unseen_rank_alive.md).

**Test.** `tests/bugs/salvage/unseen_ranks_outlive_their_kill.py`, which failed before.
