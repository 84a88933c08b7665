# Jobs that submit each other made `LD_PRELOAD` grow

**Found by** An independent test of `laggard run`.

**How it showed** Each `run` put its libraries in front of those that it had inherited. After about a thousand jobs, no
program could have started.

**Cause** `sbatch` passes the traced script's environment on.

**Fix** `run` first drops what an earlier one has added.

**Test** `chained_jobs_grow_their_variables.py`, which failed before.
