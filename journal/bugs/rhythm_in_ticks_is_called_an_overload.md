# In ticks, regular checkpoints and spells are called an overload

**Found by** reading [an earlier fix](checkpoints_in_ticks_fall_apart.md).

**How it showed** Rank 0's output after every 4 s is "Overloaded ... in 175 ticks". A rank that is 50% slower for 30 steps in every 60 "took 28% longer from 0:01.939 on". With steps, that is periodic work of 50%.

**Cause** A period that wanders by a tick is not told as one, and spells are not dated.

**Fix** It is open, and nothing was tried. Periods and spells could be fitted in time.

**Test** `tests/bugs/report/rhythm_in_ticks_is_called_an_overload.py`, which is expected to fail.
