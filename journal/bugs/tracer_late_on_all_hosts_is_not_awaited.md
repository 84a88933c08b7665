# A tracer that was late on all hosts was not awaited

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** A batch job of 20 s had no trace when its tracer came after 30 s.

**Cause** Only a host tells how many there are, so with none joined, none seemed to be missing.

**Fix** The first host is awaited for 30 s after a batch job's command, and 10 s after any other.

**Test** `launch/tracer_late_on_all_hosts_is_not_awaited`.
