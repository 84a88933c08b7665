# In ticks, regular checkpoints and spells are called an overload

**Found by** reading [an earlier fix](checkpoints_in_ticks_fall_apart.md).

**How it showed** Rank 0's output after every 4 s is "Overloaded ... in 175 ticks". A rank that is 50% slower for 30 steps in every 60 "took 28% longer from 0:01.939 on". With steps, that is periodic work of 50%.

**Cause** A period that wanders by a tick is not told as one, and spells are not dated.

**Fix** `sample/rhythm.cc` finds a set's spells in the ticks and holds them against a period in time, since ticks grow. It needs four spells, each within 35% of its length of where the period has it, and eight waits and half a second between two, or the period could be the program's step. The claim is then measured in the spells alone: 48% for a true 50%. Ticks that had been averaged over a long step blurred the checkpoints beyond that test, so it takes the recorded ones.

**Test** `tests/bugs/report/rhythm_in_ticks_is_called_an_overload.py`, which failed before.
