# A hang has no finding if the other ranks wait by polling

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 2 stays in `solve` for 6 s from step 50 until the job is killed. The others poll in a wait region, 5 ms at a time. `report` has no finding and prices nothing. It only notes that processes "may have hung", though the tails hold their 6 s of waiting.

**Cause** `hung_for_ns` in hang.cc goes by the length of the current visit alone.

**Fix** A wait that has four fifths of the time since the last step counts with all of its tail, unless the other ranks still move. In ticks, polls still make no hang.

**Test** `tests/bugs/report/hang_in_polls_has_no_finding.py`.
