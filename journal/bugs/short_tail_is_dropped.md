# A short piece of work after the last step is in no step

**Found by** checking [the fix for longer ones](work_after_last_step_is_dropped.md).

**How it showed** After ten steps of 1 ms, 3 ms of output were missing.

**Cause** Such work makes a step only from 5 ms on. All of the run's queueing for a core is added to that, up to 95 ms, since the library cannot
tell when it came.

**Why it stayed open** The last step has been published by then, and cannot grow. A step for every tail would change the count of steps in all runs that mark
them, and a lower limit would leave it to chance. Reading the scheduler's counts at each step is a system call, which recording promises not to make.

**Fix** The time after a rank's last step is stored with its end, as sums that are no step. See [lives](../lives.md).

**Test** `tests/bugs/ends/short_tail_is_dropped.py` and `Tail.IsKeptHoweverShort`.
