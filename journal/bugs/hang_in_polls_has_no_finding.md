# A hang has no finding if the other ranks wait by polling

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 2 stays in `solve` for 6 s from step 50 until the job is killed. The others poll in a wait region, 5 ms at a time. `report` has no finding and prices nothing. It only notes that processes "may have hung", though the tails hold their 6 s of waiting.

**Cause** `hung_for_ns` in hang.cc goes by the length of the current visit alone. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/report/hang_in_polls_has_no_finding.py`.
