# Ticks that only unreachable stores had were cut out, or blamed on the rings

**Found by** an independent test of the mended stores and salvage.

**How it showed** With all stores out, tick 0 was saved as zero and the rest was a `ring_full` gap. With one store that
lagged from before the turn to ticks, a run of 16 s read as one of 3.5 s, without a gap.

**Cause** The first tick after steps begins at a count of steps and not at a time, and only times were checked for
pieces that had been freed.

**Fix** That tick is a gap too if the ring's oldest piece lies past its beginning. The lost stretch is then an
`out_of_reach` gap of the true length, though not of the true number of ticks.

**Test** `tests/bugs/salvage/out_of_reach_ticks_blame_the_rings.py` and
`tests/bugs/salvage/out_of_reach_turn_cuts_time_out.py`.
