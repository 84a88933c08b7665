# Ticks doubled without end, and nothing was saved

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** With 100 regions and an aggregator that came 12 s late, nothing was saved for minutes
(`ticks_run_away_after_an_outage`). With 250 regions it took no fault (`wide_rows_get_long_ticks`).

**Cause** A full ring doubles its ticks. The root then cut all unsaved time again, into less than a block, so nothing was freed
and they doubled again.

**Fix** A ring says when its ticks are longer than its age and the root ask for, and the root then saves what is whole. To save at
every change of length was rejected, since each young run would pay for three more blocks.
The ticks then stayed four times too long, as the rings always held some long ones. So it also saves when only those keep
them from shortening. A crowded ring also stops waiting for a first step a beat early. Before that, nothing is freed, so
the first ticks of a run with many regions can still be longer than its age asks for. With 250 regions they reached 320 ms, since word of
the crowded ring waited for a beat and a heartbeat. It now goes up the tree at once, and they stay at 80 ms.

**Test** `ticks/ticks_run_away_after_an_outage`, `ticks/wide_rows_get_long_ticks`;
`ScheduleChooserTest.CrowdedRingsHaveTheirTicksSavedAtOnce`.
