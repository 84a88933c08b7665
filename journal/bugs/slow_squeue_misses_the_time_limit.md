# If `squeue` was slow, a job that trapped SIGTERM left no trace at its end

**Found by** A reading of the first round of fixes.

**How it showed** There was no trace 30 s after the job had been cancelled.

**Cause** The coordinator asked once whether the hosts' SIGTERM was the job's end, stood still for up to 5 s, and took
silence for a no.

**Fix** It asks without waiting, and again after a failure. The 15 s count from the signal. If no answer has come by
then and most hosts have had SIGTERM, it
[writes the trace as far as it goes](warning_while_slurm_is_silent_ends_the_trace.md).

**Test** `slow_squeue_misses_the_time_limit.py`, which failed before.
