# `diff` calls the same program many times slower if one run summed its steps

**Found by** an independent test of the readers, by a model.

**How it showed** Two runs of one program take equally long, and B has `--sum-steps 8`. The whole runs are the `same`, since "steps are not compared". With `--steps 1s-3s`, "B is slower: a step takes 329 ms against 40.1 ms (+719%)", and so it is if B was killed. With `--steps 5-`, "B is faster (-38%)". The labels of B's steps rise by 8.

**Cause** `steps_are_alike` in comparison.cc takes any steps for alike once the totals are not, and nothing heeds the labels or `sum_steps`. `totals_are_alike` takes equal first steps for the same place in the job.

**Fix** Steps are not compared if the labels of one run rise some times as fast, and its work in a step is nearer to that ratio than to none. Labels alone would not do, since a program may label its steps with a time. Equal numbers of steps are then no equal part of the job either.

**Test** `tests/bugs/diff/diff_takes_summed_steps_for_slower_ones.py`.
