# Among few ranks, a long stall can go unlisted if most ranks are held up near its edge

**Found by** `test_the_example_names_the_rank_that_it_slows`, on busy cores.

**How it showed** In 3 of 150 runs of `examples/minimal.c`, `stragglers` listed delays of 5 ms, but not rank 2's ten threefold steps.
The values were right, and `report` named the rank.

**Cause** A rank is measured against what all do in a step. With four ranks, a delay of two or three moves that, so the stall seems to
have a dip or a slope there.

**Fix** What all ranks share was summed from step to step. A hiccup of three ranks in four counted as shared, and its end did not, because the stall began just then.
Every later step was off by that much. Among fewer than eight ranks, what they share is now how far all of them lie from their own usual levels.
Of 120 drawn runs with up to six hiccups near the stall, 12 missed it before, and 2 do now.

**Test** `tests/bugs/report/hiccup_of_the_others_hides_a_stall.py`. The test on the real clock
is excused only if its exact values show such a delay near the stall.
