# A wait that returned as the job was killed counted as work

**Found by** CI, where `rank_blocked_in_finalize_is_said_to_work.py` failed once.

**How it showed** A rank had been blocked in `MPI_Finalize` for 11 s. `report` said "32% work" for 9%, and only that the
rank "died in solve".

**Cause** If mpirun dies before its ranks, `MPI_Finalize` returns, and the rank ends in the region around it. SIGKILL for
mpirun gives CI's answer every time. In CI it probably came from `timeout`, which signals both its child and its group;
a second signal makes mpirun leave at once. The report took the region of the death for that of the whole hang, though
the trace's tails had the truth.

**Fix** A rank that died within a second of entering its region is looked up in the tails of the waits. That time stays
waiting, and the readers say "died in solve, after waiting 11.4 s in MPI_Finalize". A tail lists only its ten longest
ranks, so 13 such ranks of 16 still gave 82% work. The account now gives them no more work than the tails of the work regions allow, which left 10%.

**Test** `tests/bugs/report/wait_that_returns_at_the_kill_is_work.py`, and `waits_of_many_that_return_at_the_kill_are_work.py` beside it. The older script is unchanged.
