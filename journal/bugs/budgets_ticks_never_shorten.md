# Ticks that the budget had lengthened stayed long

**Found by** reading.

**How it showed** They stayed at 320 ms with most of the budget free.

**Cause** The least level could only rise.

**Fix** When the pace has room for eight more records like the last, and windows are narrow again, recorders are asked for ticks
half as long. The run follows once the long ones are saved. Each halving costs one short block.

**Test** `budget/budgets_ticks_never_shorten`, which fails before the fix;
`ScheduleChooserTest.TicksThatTheBudgetLengthenedShortenOnceRecordersCutThem`.
