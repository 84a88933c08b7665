# A rank that read the input was called a slow group

**Found by** An independent test of ticks, by a model.

**How it showed** The advice was to "give that group more of the processes", though there was no group.

**Cause** Groups are sought again in each part of a run. The waiting ranks had microseconds in `main`, and only a rank with no work at all counted as idle.

**Fix** A rank with under 2% of another's work is idle beside it, and so has no job of its own.

**Test** `tests/bugs/report/rank_that_reads_the_input_is_a_slow_group.py`, and `Peers.RanksThatOnlyWaitForOneAreNoGroupOfTheirOwn`.
