# Rows that were handed in faster than their times got savings of 0 ns, or of 2,432%

**Found by** An independent test of the clients.

**How it showed** The tracer's own share was also printed as 131,780% of a core.

**Cause** The values held far more time than the clock.

**Fix** That of [saving_over_the_run](saving_over_the_run.md). The tracer's share, which is an upper bound, stops at one core.

**Test** `tests/bugs/report/handles_get_false_savings.py`.
