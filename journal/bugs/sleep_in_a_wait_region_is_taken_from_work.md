# Sleep in a wait region is taken from the work before it

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A rank computed for 2 ms in `solve` while its communication thread polled, and then slept for 2 ms in
its own wait region. Of 2.0 s of computing, 1.0 s was saved as `MPI on other threads in solve`, whose stated error was
about 0.05 s. The wait region kept all its time too. About 1 ms moves in each step, whatever its length.

**Cause** A slot of `ThreadWatch` has one region, from a mark or from `extend_regions`. `note_wait_behind` takes all the
slot's sleep from that, though it lay in the wait region, and the error does not allow for it.

**Fix** A slot's mark had the region of its last change, which was often the next step's. Once a wait of over 0.1 ms has ended in a slot, the mark keeps the region of that moment.
The slot in which the sleep began gets that region too. Steps that are much shorter than a slot of 2 ms are placed only roughly, and state their error.
With steps of 0.8, 0.4 and 0.13 ms, `solve` was within 1% of its time, and stated 33%, 43% and all of it. So we found no wrong value there.

**Test** `tests/bugs/threads/sleep_in_a_wait_region_is_taken_from_work.py`.
