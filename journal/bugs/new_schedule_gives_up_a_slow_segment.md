# A new schedule gives up the rows of a segment that is slow to come

**Found by** the simulation, once its seeds had faults of segments (`--segments`, seeds 55009882 and 55009906).

**How it showed** All ranks had ended, and the run turned to ticks while a new leaf still lacked a segment. Four seconds
later every step was a `missing` gap.

**Cause** A root that changes the schedule after giving up on some ranks does not wait for them again. It took a run in
which no rank runs for one in which it had given up. The wait of 5 s for a retry's own ranks, which each new schedule
began anew, made that likelier.

**Fix** `BlockClock::gives_up_last_rows` tells the two apart. That wait begins anew only if tiles have moved.

**Test** `Segment.IsAwaitedThoughAllRanksHaveEndedAndTheScheduleChanges` in the simulation.
