# Some seeded programs' traces still differ from their own books

**Found by** `bench/books/audit.py`, which writes MPI programs of two ranks that mix computing, blocking, calls, polls with and
without naps, threads, steps and own regions, and times them with their own stopwatches.

**How it showed** Of 100 fresh programs (`--seed 1001 --runs 100`), under both MPIs in turn, 87 were right. The machine's load was
near 90, so the ranks often lost their cores.

| Fault | Programs | Of those, with MPI on another thread |
|---|---|---|
| Work and waiting are over 2% off | 3 | 3 |
| A function is outside its stated error | 3 | 1 |
| A finding names a function in which its ranks were not slower | 7 | 1 |

**Cause** The first is the overlap of [another thread's wait](stall_beside_a_communication_thread_is_a_wait.md) with the main
one's sleep, which looks can only estimate. Two of the second had functions that sleep on a shared core, [which was mended
afterwards](shared_core_inflates_sleep_past_stated_error.md). For the third, the cause is not established. Most had functions that
block, whose places come from few looks, and the report does not hold a finding against a region's stated error.

**Still open** That error is for a rank's whole run, and is mostly wider than a true finding about part of it, so it cannot serve
as the test. An error for each span would. The 100 were not run again after the last fixes.

**Test** `bench/books/audit.py build/laggard --seed 1001 --runs 100`. It depends on timing, so CI does not run it.
