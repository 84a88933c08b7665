# Ticks that the budget had lengthened stayed long

**Found by** reading.

**How it showed** They stayed at 320 ms with most of the budget free.

**Cause** The least level could only rise.

**Fix** When the pace has room for eight more records like the last, and windows are narrow again, recorders are asked for ticks
half as long. The run follows once the long ones are saved. Each halving costs one short block.

The script later failed once in 30 runs beside load, with last ticks of 160 ms. That run's log was not kept. In 40 more,
the ticks reached 160 to 640 ms, and came down by one halving for each block, which takes 10 to 20 s at those lengths.
So a run with most of its budget free could end before they were short. Now each four times the room halves them once more
at the same record. Ticks of 640 ms then went straight to 80, and 90 runs of 90 passed. That this was the failure's cause is
inferred, not proved. Ticks that are only twice too long still last to the end of their block.

**Test** `budget/budgets_ticks_never_shorten`, which fails before the fix;
`ScheduleChooserTest.TicksThatTheBudgetLengthenedShortenOnceRecordersCutThem`.
