# Readers count finished ranks as running ones with no time

**Found by.** An independent test of values, from input to reader. A test of the viewer found the same in three
places.

**How it showed.** With half of the ranks finished and the rest balanced, Python's `summary()` gave 10 s of imbalance
where `report` gave 29 ms. The Mean of `slowest` and `region_tree()` were halved, and the viewer's panel showed an
ordinary rank at three times its peers.

**Cause.** Each reader divided the sums itself, and only some by the ranks that still ran.

**Fix.** A list now carries its number of running ranks, and Python gets the mean from the same code as the command
line. The viewer's panel sums the windows between departures apart, and divides each part by those that ran then.

**Test.** `tests/bugs/finished_ranks/python_summary_counts_finished_ranks.py`, `tests/bugs/viewer/frames_count_finished.py`,
`tests/bugs/finished_ranks/finished_ranks_count_as_peers.py`, `tests/bugs/viewer/slowest_mean_counts_finished.py`.
