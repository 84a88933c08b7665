# A tracer that is killed between launches comes back too late for a cancel

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** One host's tracer was killed just before a script's second launch, and the job was cancelled 3.5 s
later. All of that launch's steps were a gap, and that host's rows were not kept, 5 times of 5. The same kill during the
launch costs nothing. The changelog says that a killed tracer is back within about a second.

**Cause** `Coordinator::misses_a_killed_host` counts only hosts that have unsaved rows, and a dead host tells of no new
ones. So it waits to be missed, and then for `kRevive`.

**Fix** Between launches, and while one lacks rings, any killed host may have rows, and is started again at once.

**Test** `launch/tracer_killed_between_launches_is_revived_late`.
