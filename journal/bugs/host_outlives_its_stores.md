# A `laggard host` was once found alive 40 minutes after its stores had gone

**Found by** chance, on a test machine.

**How it showed** Once, and never again.

**Cause** Not certain. Four unbounded waits were mended at the time. It was tried again with the long-lived stores killed,
stopped or cut off: all processes left within 51 s. If the three `run` processes were killed too, the hosts stayed, and in the
one case that was followed to its end left after 30 minutes. That is their [wait for a later
launch](later_launch_after_run_has_died.md), which may be what was seen. [One way into that wait](early_death_of_run_strands_its_host.md) has since been found and mended.

**It did not repeat** beyond those 30 minutes, which the manual states. If `run`'s host is one of the job's, the hosts leave with the command even then.

**Still open** Those 30 minutes repeat under MPICH and Open MPI alike, if all three `run` processes are killed on a host that is none of the job's.
No fix is possible. Nothing of the tracer is left where the command runs, so one that has ended looks like one that is between two launches,
and [the next launch must get its trace](later_launch_after_run_has_died.md). A fourth process there could be killed with the others.

**Test** `launch/hosts_outlive_a_killed_run`, which is expected to fail.
