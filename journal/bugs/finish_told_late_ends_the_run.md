# An outage past the deadline ended a live run, if an old finish was told late

**Found by** an independent test of the core.

**How it showed** Ranks finished while their agent was away. It returned just as another host fell silent for longer than the deadline. The run
was saved as interrupted, and 160 of its 260 steps were neither saved nor marked.

**Cause** [An ending near another host's silence](outage_beside_finished_ranks_ends_the_run.md) passes for the job's end, and the root dated
endings by when it heard of them.

**Fix** Agents say when their ranks finished, and the root compares that with when it last heard a running rank. A death still counts from when it is told.
The first plan also passed for an ending, which showed once in `failover/cut_host_with_an_aggregator_ends_the_run` when the whole machine stalled at its start.

At first the finish was dated against the root's own clock. A second independent test showed that a run with a lost host then stayed open, if the root had
been paused over the finish (`ends/finish_in_a_pause_leaves_the_run_open`). Both words are now compared on the run's clock.

If ranks really do end about when the last others fall silent, or later, the run still ends at the deadline, and says of which ranks nothing is known.

**Test** `ends/finish_told_late_ends_the_run`; `BlockClockTest.TakesAnEndingThatIsToldLateForAsOldAsItIs`.
