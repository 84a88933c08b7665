# A long call late in a step turned the run to the clock

**Found by** an independent test of the core.

**How it showed** Steps of 10 s, with 8 s in one call: the first four were saved as 820 ticks. And with steps of 3 s, one rank's stall of 35 s made
ticks of five steps.

**Cause** Calls and then 6 s without one passed for a program that had stopped marking steps and hung. The first two steps had no length to be compared
with, and later the stall itself counted as the time without steps.

**Fix** A running process has no such tail before its first step, and its second is compared with the first. The calls must have lasted for two usual steps.
So a hang before the first step is saved only after `first_step_seconds`, or at the run's end.

**Test** `ticks/long_steps_begin_as_ticks`; `ticks/long_stall_in_a_step_turns_to_clock`; `ScheduleChooserTest.ALongCallLateInAnyStepIsNoTail`.
