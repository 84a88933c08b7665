# A `laggard host` was once found alive 40 minutes after its stores had gone

**Found by** chance, on a test machine.

**How it showed** Once, and never again.

**Cause** Not certain. Four unbounded waits were mended at the time. It was tried again with the long-lived stores killed,
stopped or cut off: all processes left within 51 s. If the three `run` processes were killed too, the hosts stayed, and in the
one case that was followed to its end left after 30 minutes. That is their [wait for a later
launch](later_launch_after_run_has_died.md), which may be what was seen. [One way into that wait](early_death_of_run_strands_its_host.md) has since been found and mended.

**It did not repeat** beyond those 30 minutes, which the manual states. With the job's own stores, the hosts leave with the command even then.

**Test** None that fails.
