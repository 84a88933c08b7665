# Among few ranks, a long stall can go unlisted if most ranks are held up near its edge

**Found by** `test_the_example_names_the_rank_that_it_slows`, on busy cores.

**How it showed** In 3 of 150 runs of `examples/minimal.c`, `stragglers` listed delays of 5 ms, but not rank 2's ten threefold steps.
The values were right, and `report` named the rank.

**Cause** A rank is measured against what all do in a step. With four ranks, a delay of two or three moves that, so the stall seems to
have a dip or a slope there.

A pause adds time, but what all ranks share is divided out. So a pause of 40 ms turns the others' 20 ms into 60 and the stalled rank's 60 into 100, which reads as a dip.

**Fix** The reader also searches each rank's line without its rises of up to three steps, which leaves a long stall's edges where they are.
Of 1,000 drawn runs of 2 to 16 ranks with up to eight hiccups, 103 missed the stall before, and none does now. An earlier fix measured what few ranks share in another way.
It only made the miss rarer, and is gone.

**Test** `tests/bugs/report/hiccup_of_the_others_hides_a_stall.py`, and `Stragglers.HiccupsHideNoLongStall`.
