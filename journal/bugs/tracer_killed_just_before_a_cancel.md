# A tracer that was killed just before `scancel` took the last steps

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** All of the tracer's processes on one host were killed 4.5 s before `scancel`. Of 75 steps, 30 were saved.

**Cause** Slurm starts no step in a job that is cancelled, and the launcher was run again only after three waits: for the
root to miss the ranks, for the host to miss a roll call, and 2 s more.

**Fix** A killed supervisor's connection ends at once, which its foreman or the coordinator notices. If the host has
unsaved rows and is not back within 0.5 s, the launcher is run at once.

**What is left** A kill within about a second of `scancel`, or after it. Nothing of the tracer's then runs on that host, and nothing can be started there.

**Test** `launch/tracer_killed_just_before_a_cancel`, and `NoticesAKilledHostAtOnce` in the simulation.

A related lead, that `scancel` in a job's first second leaves no trace, did not repeat. In 28 jobs that were cancelled within 0.7 s of their start or first step,
every step that all ranks had ended was saved.
