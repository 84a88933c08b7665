# After `run`'s processes had died, a later launch on other hosts was traced only as far as its rings held

**Found by** A reading of the first round of fixes.

**How it showed** With a small ring, 7 of 1,500 steps were saved.

**Cause** The supervisor on `run`'s host [started a new coordinator](later_launch_after_run_has_died.md) only
for a launch that it saw there.

**Fix** It also does once all launches that it knows are finished. So a launch on other hosts still waits while an
earlier one runs. A job whose launcher [leaves out `run`'s host](later_launch_without_runs_host.md) has no process left there.

The new coordinator also ends the job, so its hosts no longer wait for half an hour. Two tests had sent them away, and
now require that they leave by themselves.

**Test** `later_launch_elsewhere_after_run_has_died.py`, which failed before.
