# After all three `laggard run` processes had died, a later launch was traced only as far as its rings held

**Found by** A reading of the code.

**How it showed** With a small ring, 555 of 1,500 steps were saved.

**Cause** Only `run` and its standby could start a coordinator, and only that gives a launch roles.

**Fix** The coordinator's notes now describe the whole job, and the supervisor on its host keeps them open. When a
launch runs there without roles and the notes' lock is free, it starts a successor from them. The lock tells a dead
coordinator from one that is paused or cut off.

Letting a host give itself roles was rejected: a coordinator that came back would assign the same rings again, and could
remove the working folder. [Launches with no rank on that host](later_launch_elsewhere_after_run_has_died.md) came later.

**Test** `later_launch_after_run_has_died.py`, and
`test_a_host_starts_a_coordinator_for_a_launch_that_outlasts_the_command`.
