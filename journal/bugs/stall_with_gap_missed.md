# A long stall vanished from `stragglers` if one step inside it was a gap

**Found by** An independent test of the answers.

**How it showed** Stalls of 20 and 100 steps gave "No stragglers".

**Cause** The gap cut the stall in two, and each half was the other's usual time.

**Fix** The parts are judged against the steps on each side of the whole, in the search of the values and among the stored stalls. They are
listed as two episodes.

**Test** `tests/bugs/report/stall_with_gap_missed.py`.
