# In ticks, the viewer's time for each unit is far too low, and makes sound ranks look slow

**Found by** an independent test of the readers, by a model.

**How it showed** Every rank takes 150 us for a cell, and rank 1 has twice the cells. Steps last 300 ms, and the clock cuts the run. "Time ÷ cells" shows at most 42 us, gives the heavy rank half the cost of the others, and says "All are exact". The report of the same trace has the right cost.

**Cause** `divide_times_by_count` in layers.cc divides one tick's time by that tick's count, which is a whole step's. The ticks in which no step ends are left blank, with their time.

**Fix** In ticks, a rank's time and count are each summed from the end of one counted tick to that of another at least eight later. The quotient is marked as an estimate. Ticks of a block that lie in no such stretch are blank.

**Test** `tests/bugs/viewer/time_for_each_unit_in_ticks_is_wrong.py`.
