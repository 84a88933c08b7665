# A rank that was blocked in MPI_Finalize was said to work

**Found by** An independent test of the product from outside, by a model.

**How it showed** The answer was that of an endless loop in `solve`.

**Cause** Timing stops at MPI_Finalize, so the program's own open region got the time in that call.

**Fix** Inside an open work region, the call is a wait region of its own. A hang's finding names the ranks that are in it.

**Test** `tests/bugs/report/rank_blocked_in_finalize_is_said_to_work.py`.
