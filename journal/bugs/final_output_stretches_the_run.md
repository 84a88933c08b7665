# Steps that lay beside a finished rank's were added to the run's length

**Found by** an independent test of the agents, aggregators and the election. `simulation --rough` showed it too.

**How it showed** A quick rank wrote its output while the others still stepped, and a run of 10 s was saved as 14.9 s.

**Cause** A step was never shorter than the least that a rank had measured. That holds only while the rank that ends steps last is
among those that measure.

**Fix** Once a rank has finished, a step ends no later than its ranks' calendars say, counted from the first ring's opening. Ages
alone will not do, since those of ranks that began late would shorten true steps. Where hosts' calendars differ, up to that much
of the overlap is still added.

Since [the clock's error](../clock-error.md), the run's clock bounds the step's end where calendars disagree with it, so no overlap is added.

**Test** `ends/final_output_stretches_the_run`; `simulation --rough`, which failed on 27 seeds of 1,000 without it.
