# With a GPU's times added, the barrier was left out instead of the GPU's wait

**Found by** An independent test of the clients.

**How it showed** Beside one rank with slow messages, 36% of the run was "waiting as they take turns", and the barrier was denied.

**Cause** The waits were tried in an order that is chance where work is even, and the first within a tenth of the run was taken.

**Fix** The wait is taken without which each rank's regions best add up to the clock's time.

**Test** `tests/bugs/report/barrier_is_taken_for_the_gpus_wait.py`, which failed before.
