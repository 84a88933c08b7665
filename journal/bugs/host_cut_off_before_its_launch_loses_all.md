# A host that was cut off just before its rank started cost the launch all its steps

**Found by** A search for the kind of another bug in kept rows.

**How it showed** All 100 steps were gaps, though every row was on the shared disk. The command that `run` printed did
not help.

**Cause** The host never heard of the launch, so it kept its rows as those of a launch that came after the coordinator's
end, under another identity.

**Fix** Whoever writes a trace from kept rows first takes in such hosts of the same job. They must have the launch's
name and size, have begun within 10 s of it by the calendar, and hold just the ranks that it lacks. `close` does the same, so
the printed command also takes rows that come after the trace is written. While other hosts are missing no step can be whole, unless
`close --gone` names those, and then it takes the stray rows too.

**Test** `host_cut_off_before_its_launch_loses_all.py`, which failed before.
