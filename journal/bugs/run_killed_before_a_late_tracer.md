# If `run` was killed while the tracer was late, there was no trace

**Found by** An independent test of the second round of fixes.

**How it showed** With silent stores, the command ran on untraced.

**Cause** [The command now starts first](slow_tracer_holds_up_the_command.md), and the standby came only with the
coordinator.

**Fix** A first standby is made before the preparation. If `run` dies, it prepares anew, with the next free working
folder. That costs one fork at each start.

**Test** `run_killed_before_a_late_tracer.py`, which failed before.
