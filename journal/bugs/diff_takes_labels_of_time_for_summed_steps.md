# `diff` takes steps for summed ones if their labels rise 2% faster

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** Steps are labelled with the model's time, which rises by 60 in A and by 61 in B. B's steps take 50% longer. The whole runs get "Its steps hold other work, so they are not compared", and `--steps 20-99` gets "Which run is faster is unknown". Before, both said that B is slower.

**Cause** `sum_steps_differently` holds for any ratio of strides on the side of the work's change, however near 1. Summing gives a ratio of whole numbers, and the work would be near it.

**Fix** The one stride must be 1.2 times the other, and the work twice as near to that ratio as to none.

**Test** `tests/bugs/diff/diff_takes_labels_of_time_for_summed_steps.py`, which failed before.
