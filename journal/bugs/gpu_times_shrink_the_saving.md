# With a GPU's times added, a fix that saves a third of the run would save at most a fifth

**Found by** An independent test of the clients.

**How it showed** Each rank waited for its kernel in a wait region, and added the kernel's time. The report also found 40% communication, and denied
the barrier.

**Cause** All regions were scaled down to the clock, though only that wait overlapped the work.

**Fix** If the work fits the clock, and the waits that the busiest rank has most of hold just the excess, those are left out, and a note says so. Work
that overlaps other work is still scaled.

**Test** `Answers.AWaitForWorkThatIsAddedTooCountsOnce`, and `tests/bugs/report/gpu_times_shrink_the_saving.py`.
