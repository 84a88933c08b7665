# `status` calls a job's finished launch stuck

**Found by** an independent test of the launcher, by a model.

**How it showed** Once a script's first launch had its trace, `status --cluster WORK/cluster.json` said "without a root"
and "saving is not possible at present; rows wait in the rings", and exited with 1, 5 times of 5. All its steps were
saved. It says the same all through a sweep's later launches, which save well. Their own cluster files,
`WORK/launchN/cluster.json`, are not in docs/running.md. `close` with that file fails too.

**Cause** The launch's stores have left. Readers then take the trace that the cluster file names, but `status` and
`close` do not.

**Fix** If no store has the run and its trace is whole, `status` says that it has ended, and exits with 0. The manual names the later launches' cluster files.
`close` still needs stores or folders, and such a run has no use for it.

**Test** `launch/status_calls_a_finished_launch_stuck`.
