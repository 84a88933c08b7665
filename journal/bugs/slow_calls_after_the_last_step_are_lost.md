# Long regions after the last step were lost with a kill

**Found by** an independent test of the core.

**How it showed** A program that wrote output in regions of 1.5 s was killed after 43 s. Its trace had 3 s, and no gap.

**Cause** Time after the last step became ticks only once 32 ticks had had a call.

**Fix** Fewer calls do too, if they span 5 s and ten of the longest step. That may still be one slow step, so it counts only if the process dies or the
run is ended, after 120 s, or once it has hung for as long as the calls took. One that lives needs calls in four ticks.
The root must have seen them for half of those 120 s, or the rest of a step that was suspended would count.

**Test** `ends/slow_calls_after_the_last_step_are_lost`, which fails before the fix;
`ScheduleChooserTest.SlowCallsAfterTheLastStepBecomeTicksOnceNoStepIsToBeExpected`.
