# An exit with status 0 was a death unless the recording thread made it

**Found by** An independent test of the libraries.

**How it showed** The rank lost its last step, and the others' later steps were gaps.

**Cause** The finish did nothing on any other thread.

**Fix** The exiting thread finishes. If the recording one is still alive, it shuts that out of further
calls, waits 2 ms for the one in progress, and finishes in its place. A lock in every call would be surer, but costs
each of them.

**Test** `exit_0_on_another_thread_is_a_death.py`, and `ExitFinishesWhicheverThreadRecords`.
