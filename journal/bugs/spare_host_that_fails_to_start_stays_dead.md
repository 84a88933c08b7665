# A spare host whose tracer failed to start never got one

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** The job held its nodes for 55 s after its command, and warned of rows that may be lost.

**Cause** A retry started a tracer only beside a ring folder.

**Fix** While the command runs, it also starts one where there is none.

**Test** `launch/spare_host_that_fails_to_start_stays_dead`.
