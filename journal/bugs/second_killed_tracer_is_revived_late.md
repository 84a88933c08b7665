# A second host's killed tracer comes back too late for a cancel

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** The tracer was killed on one host, came back, and was killed on another a second later. The job was
cancelled 2.5 s after that. All of its 63 to 70 steps were a gap, 5 times of 5, and 3 times of 5 with 3.5 s. The second
kill alone costs nothing. The changelog says that a killed tracer is back within about a second.

**Cause** `Launchers::notice` hurries only once in 10 s (`hurried_at_`), whichever host it is. The second host waits for
`kRevive` and then for the step that asks which nodes live.

**Fix** The launcher is hurried once for each host in 10 s, and once a second in all. `ComeAtOnceForAFurtherKilledHost` checks that.

**Test** `launch/second_killed_tracer_is_revived_late`.
