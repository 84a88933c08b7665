# After one long step, a kill lost all the time after the last step

**Found by** an independent test of the core.

**How it showed** Steps of 0.1 s, one of 4 s, and later 30 s of calls without steps: the trace had 10 of 40 s, and no gap.

**Cause** Such a tail had to last ten times the longest step, however long ago that was, and without limit.

**Fix** For a process that has died, it is ten usual steps. For one that lives, the longest step puts it off only to 120 s, or to twice that step.

**Test** `ends/one_long_step_hides_the_tail`; `ScheduleChooserTest.OneLongStepHidesNoTailFromAKill`.
