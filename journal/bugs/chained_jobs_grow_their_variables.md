# Jobs that submit each other made `LD_PRELOAD` grow

**Found by** An independent test of `laggard run`.

**How it showed** Each `run` put its libraries in front of those that it had inherited. After about a thousand jobs, no
program could have started.

**Cause** `sbatch` passes the traced script's environment on.

**Fix** `run` adds nothing that is there already.

**Test** `chained_jobs_grow_their_variables.py`, which failed before.
