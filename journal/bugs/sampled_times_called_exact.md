# The report blamed the wrong function, and sampled times were called exact

**Found by** an independent test of the readers.

**How it showed** Rank 0 did twice the work in `beta` alone, and the report blamed `alpha`. The viewer gave an error of zero for
figures that were 38% off.

**Cause** An excess that no function was sure to hold was spread over all in proportion, and large functions were never tried as
its holder. The host's pool held the rank's own samples, which the test of a difference ignored. And nothing in the trace said
that a figure was sampled.

**Fix** Each function is tried as the excess's only holder, against the story that all grew alike. A function gets only what all
stories that are left give it, and the rest stays with the function around it while the rank is sampled closely. The test allows
for the samples that a rank shares with the pool. Only an excess under 2% of a visit or 60 ms in all, or one that the rank's other
stretches share, is still spread without samples. A unit test asked that a burst with no samples be spread; it now asks that the
burst change no function. The first test is back, unchanged but that the burst slows the rank's other stretches too, as noise does.

Each sampled region carries its error in the trace, which every reader adds to its own. It is stated with a fifth to spare, so
that the table of regions changes a few times for each doubling of the run.

The cost is that a burst of noise which few samples saw now shows in the enclosing function.

**Test** `tests/bugs/viewer/sampled_times_called_exact.py`, `StretchTest.AnExcessInOneLargeFunctionIsNeverSpreadOverTheLargest`,
`src/paths/uncertainty_test.cc` and `test_a_sampled_time_is_never_called_exact`. The seeded programs of `bench/books` hold the
stated errors against their own stopwatches.
