# A time that rank 0 adds after its last step is told as that rank running on alone

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks take 100 steps of 20 ms and finish together. Just before, rank 0 adds 1.5 s that it measured on its GPU. `report` says "30% idle after finishing" and "rank 0 ran on for 1.50 s after the others had finished ... Fixing it would save 916 ms (40%)". By the clock that step took no time.

**Cause** The added time makes the regions hold more than the clock, so the run is explained by its sums and then scaled down as a whole. The last step thus gets a length that it never had.

**Fix** A last step that holds much time and took next to none is left out of the account and the findings, and a note says so. The tables keep it. The first version also took ranks that had run ahead, and waited long in the last step, for such a case; the oracle's seed 4 showed it. So the whole run must hold more than the clock too. Scaling each step to its own length would have changed the figures that findings quote.

**Test** `tests/bugs/report/time_added_at_the_end_is_running_on.py`, and `Unseen.TimeThatIsAddedAtTheEndGivesTheLastStepNoLength`.
