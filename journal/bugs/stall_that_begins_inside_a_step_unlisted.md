# A long stall that began or ended inside a step was not listed

**Found by** `test_the_example_names_the_rank_that_it_slows`, whose check failed in 8 of 150 runs on busy cores.

**How it showed** A rank took three times as long for 6, 10 or 40 steps. If the step before took 1.5 to 2 times as long,
`stragglers` listed nothing of it.

**Cause** An edge had to be one jump of 70% of the height. A step that was only partly slow made two smaller ones, which passed for a slope.

**Fix** For a severe stall of over four steps, an edge is also sharp if the steps on both sides of one differ by 85% of the height.
That mended 5 of the 8 runs; the others are [still open](hiccup_of_the_others_hides_a_stall.md). The oracle's score on 150 runs, and
`bench/stragglers.py` with 512 ranks, did not change. Measured timings were not tried again.

**Test** `ALongStallThatBeginsAndEndsInsideStepsIsListed`, which failed before.
