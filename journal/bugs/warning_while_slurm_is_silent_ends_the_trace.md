# A warning ended the trace if Slurm was silent

**Found by** A reading of the launcher's code, by a model.

**How it showed** The steps from 15 s after the signal were neither saved nor gaps.

**Cause** Without [an answer](slow_squeue_misses_the_time_limit.md), a SIGTERM that most hosts had had was taken for the
job's end.

**Fix** The root saves all whole steps, and the coordinator copies them into the trace's file, which the final trace
replaces. If the job is killed instead, that file stays.
A plain copy without an end was tried first, but readers exit with 1 on that. [With saving stuck too](warning_in_an_outage_ends_the_trace.md),
it was mended later.

**Test** `signals/warning_while_slurm_is_silent_ends_the_trace`.
