# On two hosts, the guilty function often went unnamed

**Found by** a trial of Athena++ as a new user would make it, by a model.

**How it showed** A planted source term, `Chemistry`, had nearly all of the uneven work. The first finding lacked it in 4 of 7 runs on two hosts. One blamed `main`, and one gave `Chemistry` an error of 13.6 s in a run of 13.9 s.
Our own copy of that case lacked it in both runs on two hosts, and also in both on one.

**Wrong guess** We expected that a host full of heavy ranks takes the heavy function for usual, and so has too little time in it. But `Chemistry` had 71 to 95% of its own stopwatch's time on the heavy ranks. The values were good enough.

**Cause** There were five. The first two come from reading the code beside the saved trace, and need several hosts or a late agent.

| Cause | Fix |
|---|---|
| Only one host had a region for the function's caller. The census compared the two hosts' parents before it knew that region, and so put the function at the top | Parents are compared once all regions are listed |
| The time before the first look had a thousandth of a sample, which was taken for a period of a minute. The error grew with the mean period | Such time counts as unsampled, and for no more than itself |
| A tenth of this program's time is unexplained, and all of it counted in the error of each function beside it | The rank's own samples fell in that time too. A function can lack only as much of it as those show, or as no sample saw |
| Of averaged ticks, a finding keeps one plane in fifteen. It was set against the error as if it had lasted for those alone, and so needed four times the excess | Each plane counts for its ticks |
| The fit passes over a function in which the peers differ much, and picks its caller | A finding goes down to the sampled function that has most of its measured excess, if that passes its error |

**Result** The first finding named `Chemistry` in all of five new runs on two hosts, and in five earlier traces of ours that had lacked it. Its error was 1.8 to 2.3 s, where it had been 2.7.
It still gets only 73 to 93% of its time on the heavy ranks, and `main` keeps up to 1.3 s of unexplained time. The last two fixes alone named it in those earlier traces.

The saved trace with the error of 13.6 s still names no function, since that error is stored.

**Test** `tests/bugs/report/two_hosts_lose_the_function.py`, `src/tree/census/region_census_test.cc` and `src/paths/uncertainty_test.cc`.
