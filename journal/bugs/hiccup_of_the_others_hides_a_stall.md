# Among few ranks, a long stall can go unlisted if most ranks are held up near its edge

**Found by** `test_the_example_names_the_rank_that_it_slows`, on busy cores.

**How it showed** In 3 of 150 runs of `examples/minimal.c`, `stragglers` listed delays of 5 ms, but not rank 2's ten threefold steps.
The values were right, and `report` named the rank.

**Cause** A rank is measured against what all do in a step. With four ranks, a delay of two or three moves that, so the stall seems to
have a dip or a slope there. Which rule then turns it away was not traced.

**Still open** [Allowing an edge inside a step](stall_that_begins_inside_a_step_unlisted.md) mended five other runs, but not these.

**Test** `tests/bugs/report/hiccup_of_the_others_hides_a_stall.py`, which is expected to fail. The test on the real clock
is excused only if its exact values show such a delay near the stall.
