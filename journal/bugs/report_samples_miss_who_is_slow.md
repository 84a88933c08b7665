# At 32,768 ranks the report misstated who was slow, and for how long

**Found by** An independent test of long runs.

**How it showed** It blamed a rank "throughout" that was slow in a fifth of the steps, and missed the one that was slow in the rest.

**Cause** The few decoded blocks lay at even distances, and a step got its stand-in by sums and maxima alone, never by who is in its exact
list.

**Fix** Up to 16 ranks or hosts that lead the exact lists for 1% of the run are part of the likeness of steps, and each gets a decoded step
in which it leads. That costs up to 16 more decoded blocks, in runs that have such leaders. Blocks lie at uneven distances. A step counts
for a finding only if its own list allows the ranks a third of their excess, and a finding that the lists refute in a tenth of the steps is
not "throughout".

**Test** `tests/bugs/report/report_samples_miss_who_is_slow.py`, and `Answers.ASampleTellsSlowRanksThatTakeTurnsApart`.
