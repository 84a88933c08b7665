# A rank that was far slower in a checkpoint of all was in no finding

**Found by** An independent test of the clients.

**How it showed** All wrote for 1 s and rank 4 for 4 s. The report had only a slowdown of all, with the whole cost.

**Cause** A long step was set aside before any rank was sought. If the stall was found all the same, it was priced against the region's other steps, of which there were none.

**Fix** A long step stays if a rank took far longer still. A stall in a region that hardly runs is priced as it was found.

**Test** `tests/bugs/report/slow_writer_vanishes_in_a_slowdown.py`, which failed before.
