# After torchrun restarted its workers on several hosts, every step was a gap

**Found by** A comparison with the real torchrun.

**Cause** The count of restarts was part of the launch's name, but each host has its own.

**Fix** Attempts are told apart by [when their workers were started and ended](../attempts-and-helpers.md).

**Test** `torchrun_restart_loses_the_trace.py`, which failed before, and `launches_test.cc`.
