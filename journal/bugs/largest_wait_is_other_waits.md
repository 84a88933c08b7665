# Beside 40 own regions, a wait that grew late got no name

**Found by** a second independent test of the MPI library.

**How it showed** An eighth of the run was `other waits`.

**Cause** A program with regions of its own had 64 meters, which are never taken back.

**Fix** It has 240, like any other. The limit was there to leave a block's 256 regions to the program, and the agent now sees to
that: past 32 waits, one becomes a region only by its share of the time. A program can still use up 240, but each of the last must
take a tenth of the time for some seconds.

**Test** `tests/bugs/report/largest_wait_is_other_waits.py`.
