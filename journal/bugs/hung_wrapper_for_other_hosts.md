# A wrapper that hangs on `--version` holds back a command with other hosts for 30 s

**Found by** A test of the fix for [hung launchers](hung_launcher_holds_up_the_command.md).

**How it showed** The command started after 30 s. So it does if `ompi_info` hangs, and a file passes variables on or the
site's cannot be found. Both need a batch job, or hosts that the command or `--host-launcher` names.

**Cause** Only the answer tells which options bring our variables to other hosts, and the wrong ones stop the command.

**Still open** Starting without the answer after 2 s was tried. But a program that hangs looks like one that is slow: behind
a wrapper that took 3 s, a run on two hosts then got no trace at all. That is worse than the wait.

**Test** `hung_wrapper_for_other_hosts.py`, which is expected to fail.
