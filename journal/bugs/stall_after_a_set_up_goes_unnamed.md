# A stall after a set-up goes unnamed

**Found by** an independent test of ticks, by a model. It is what is left of [another bug](set_up_and_first_steps_become_one_tick.md).

**How it showed** `stragglers` did not name a stall of 200 ms in three runs of seven, though the exact lists show it.

**Cause** The stall lies in ticks of 80 ms, and is found only if it fills two of them.

**Fix** A stall that fills one tick, while the others wait, is measured with the rank's lead in the ticks on either side. It is listed if all that comes to two ticks, so the phase no longer decides. One that is shorter than two ticks is still only in the exact lists. `Stragglers.InTicksAStallOfTwoTicksMayFillOnlyOne` shows it without real processes.

**Test** `ticks/stall_after_a_set_up_goes_unnamed`.
