# A sampling error was longer than the run

**Found by** an independent test of `report`.

**How it showed** A rank's total "may be off by up to 4.5 s" in a run of 1.77 s.

**Cause** An error is the sum of all unexplained time and of chance, with a fifth more as room to grow, and more for each agent or caller
that is joined. Only single windows' errors were bounded.

**Fix** The reader bounds each by the time that the run has taken, which also mends saved traces. A bound in the agent would grow with each
block, and store the table of regions again each time.

**Test** `Trace.NoSamplingErrorPassesTheRun`, which failed before.
