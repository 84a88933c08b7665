# `diff` calls a killed run slower though each of its steps is twice as fast

**Found by** an independent test of the readers, by a model.

**How it showed** Both runs set up for 2 s. A then takes 150 steps of 30 ms. B takes 15 ms a step and is killed after 30. `diff` says "B is slower: a step takes 82 ms against 44 ms". With `--steps 0-29` it says faster.

**Cause** `Comparison` divides each run's time by its own number of steps, so the same set-up weighs five times as much in B. `steps_are_alike` holds for any run that was cut short. This comes from reading the code.

**Fix** The longer run is averaged over the steps that the killed one got to.

**Test** `tests/bugs/diff/diff_of_a_killed_run_averages_its_set_up.py`.
