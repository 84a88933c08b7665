# A job that a rank had submitted ran untraced

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** `run` said that the launcher goes inside.

**Cause** The job inherited the size of the rank's launch, and `run` took itself for one of that launch's tasks.

**Fix** A size does not count if Slurm's batch script had it from its start. The tracer's own step does not pass such
sizes on.

**Test** `launch/job_that_a_rank_submits_runs_untraced`.
