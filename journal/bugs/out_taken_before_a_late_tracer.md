# If `--out` appeared while the tracer was late, there was no trace

**Found by** An independent test of the second round of fixes.

**How it showed** With silent stores, the command had started, and `run` then gave up on the name.

**Cause** [The check of that name](slow_tracer_holds_up_the_command.md) came a second time, after the start.

**Fix** Once the command may have started, a taken name gives way to the next.

**Test** `out_taken_before_a_late_tracer.py`, which failed before.
