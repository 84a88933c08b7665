# A launch that begins late plans its budget for the whole job's time

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** In a job of one minute, a script's launch began after 42 s. It used 16% of its budget, in 11 to 23
widened windows, 5 times of 5. The same launch under a `run` that began then used 42%, in 67 windows. docs/running.md
says that a batch job spreads the budget over its remaining time.

**Cause** `note_job` asks Slurm once, as `run` starts. Every launch gets that `--expected-seconds`, and counts it from
its own start.

**Fix** The coordinator takes off the time for which it has run, without long stops, since a suspension uses none of the job's. Asking Slurm for each
launch would hold up its roles. A limit can be raised, so a launch plans for at least a sixteenth of the first figure.

**Left** A coordinator that has restarted counts only its own time, and so plans for too long.

**Test** `launch/late_launch_plans_for_the_whole_job`.
