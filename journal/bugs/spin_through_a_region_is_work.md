# A loop that waits on MPI_Test was booked as work, if the function that polls had a region

**Found by** an independent test of the recorder and its MPI library.

**How it showed** 2.1 s inside `MPI_Testall` gave 0.05 s of waits, and a balance of 0.99 for a true 0.54.

**Cause** Untimed polls were booked at the next timed one, but each `laggard_end` had given their time to the work region by
then.

**Fix** [Every poll is timed](long_poll_booked_as_work.md). For the microsecond after an empty poll, the program's own begins and
ends book nothing, so that the next poll can still claim that gap. If none comes, up to a microsecond goes to the neighbouring
region.

**Test** `tests/bugs/polls/spin_through_a_region_is_work.py`.
