# Job from an array task takes its parent's time

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A job that a task of a job array has submitted asks Slurm about that task, and not about itself. It
spreads its budget over the other job's remaining time. Here a job of one minute plans for 12 hours, and sums its steps
into wide windows with most of its budget unused. It would also ask that job whether a SIGTERM means the end.

**Cause** SLURM_ARRAY_JOB_ID and SLURM_ARRAY_TASK_ID were trusted without a look at SLURM_JOB_ID.

**Fix** Slurm is asked about SLURM_JOB_ID. The task's number is added only if that is also the whole array's.

**Test** `launch/job_from_an_array_task_takes_its_parents_time`, which fails without the fix.
