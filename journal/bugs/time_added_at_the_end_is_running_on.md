# A time that rank 0 adds after its last step is told as that rank running on alone

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks take 100 steps of 20 ms and finish together. Just before, rank 0 adds 1.5 s that it measured on its GPU. `report` says "30% idle after finishing" and "rank 0 ran on for 1.50 s after the others had finished ... Fixing it would save 916 ms (40%)". By the clock that step took no time.

**Cause** Not traced. That step seems to get the length of its regions, and the whole run is then scaled down to the clock. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/report/time_added_at_the_end_is_running_on.py`.
