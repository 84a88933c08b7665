# Some seeded programs' traces still differ from their own books

**Found by** `bench/books/audit.py`, which writes MPI programs of two ranks that mix computing, blocking, calls, polls with and
without naps, threads, steps and own regions, and times them with their own stopwatches.

**How it showed** Each row is 100 programs, under both MPIs in turn, on a machine of 32 cores. A finding is wrong if it names a
function in which its ranks were not slower over the run.

| Code | `--seed` | Load | Right | Work and waiting over 2% off | A function outside its error | A wrong finding |
|---|---|---|---|---|---|---|
| Before the fixes below | 1001 | 90 | 87 | 3 | 3 | 7 |
| The same | 1001 | Light at first | 93 | 2 | 2 | 3 |
| With the first three | 2001 | Up to 115 | 93 | 3 | 3 | 1 |
| With all five | 3001 | Over 100 when last read | 94 | 3 | 3 | 0 |

**Cause** Five causes were mended.

An excess that the agent had spread over a stretch was blamed on its largest function. A finding now names a sampled function only
if its excess passes the stated error, scaled by the root of its share of the run, or is twice all that differs in the other
functions. Otherwise it names the function around it.

Sleep is divided among its places by peeks, but was trusted as if it had the far more numerous samples.

Unexplained time counted only in the errors of names that the stretch had by then.

Nor did it count for a spell whose last split differed from those at the looks.

A function that blocks once between two polls was [taken for a nap](work_after_a_nap_vanishes.md).

**What was left** All three programs of the last row whose waiting was off start a thread for each collective. On shared cores that
thread takes milliseconds to start and to be joined, which their books count as waiting and which lies in no MPI call. In two of
the other three, a short sleep on a shared core went to the function after it, far past the stated error. We suspect that the
scheduler counted it as queueing, and did not establish that. The last was 0.03 s past its limit. No run of this code was on a
quiet machine.

A [stale share of queueing](blocked_rank_is_placed_in_main.md) has been mended since, and may have been the cause of those sleeps. After that, 23 of 24
programs were right (`--seed 4001 --longest 5`, at a load of about 15). In the other, waiting was 2.4% off.

Once errors took in [the lag of a division](brief_functions_pass_their_error.md), 100 more programs (`--seed 5001 --longest 5`) ran at idle priority under a load of over 100.
None had a function outside its error, or a wrong finding. Five had waiting 2.2 to 8.4% too low, and all five were among the 14 that start a thread for each collective. That
time lies in no MPI call, so it is work by definition. In a second run of the worst, 0.23 s of the missing 0.63 s lay under the function that starts the thread. We did not establish where the rest lay.

**The books were wrong.** We put a stopwatch inside the thread, around its one MPI call, and ran those five programs beside twelve busy loops on four cores. These are rank 1's seconds:

| Seed | Until the thread called MPI | In the call | From there to the join | `MPI on other threads` in the trace |
|---|---|---|---|---|
| 5018 | 0.12 | 0.99 | 0.11 | 0.86 ± 0.92 |
| 5063 | 0.39 | 1.50 | 0.12 | 1.49 ± 0.12 |
| 5070 | 0.23 | 2.27 | 0.11 | 2.27 ± 1.88 |
| 5077 | 0.31 | 1.12 | 0.19 | 1.02 ± 0.17 |
| 5100 | 0.25 | 0.88 | 0.25 | 0.84 ± 0.86 |

So the trace has the time in the call, to within its error, and the books had added the two columns beside it. Those cannot be waiting: the rank has not yet arrived at the
collective, or has left it, and its partners wait for it meanwhile. Booking them as waiting would hide a rank whose threads start slowly. The books now count them as work, with the same limit of 2%.

Those runs showed another fault. UCX's `libucm` hooks the `madvise` of a thread's end, and had regions of its own, such as `ucm_event_enter`. It now counts as a part of MPI's libraries.

With those books, waiting was within 0.5% in all 14 such programs, on a busy machine.

**Long visits that recur.** In seed 5055, two functions block in one visit of eight to a stretch, and the other seven are short. In all its runs on busy cores, 29 to 42% of a rank's time was in a wrong function,
and once `advect` had 0.77 ± 1.70 s for 2.53. We suspected that each long visit had too few samples to prove its sleep. That was wrong: a log of each visit showed about seven peeks at the right places.
But a visit of 290 ms was taken to have lasted 100 ms without its queueing, though it slept for 145. Each of a look's three or four long visits was charged with all of that look's queueing.

Each row is four runs at once on four cores, which is harsher than before, and adds to the row above.

| Change | In a wrong function |
|---|---|
| None | 44 to 61%, once past its error |
| Long visits share the look's queueing | 20 to 26% |
| They get the sleep and queueing that the usual visits do not explain. One that recurs starts from the profile of its like, where `melt` had never had enough samples to count | 15 to 22% |
| The usual visits are no longer credited with that sleep. Time in long visits counts towards a region, which `melt` had lacked | 7 to 11% |

We did not measure the two halves of the last two rows apart. The stated errors of this 9 s run are still about 3 s.
`WorkProfile.QueueingTakesNoSleepFromLongVisits` and `StretchTest.LongVisitsThatRecurKeepTheirSmallFunctions` test the first three changes.

Ten later runs of that seed, two of them alone on four cores, had 6 to 13% in a wrong function. In one of those two, `read_in` had 1.03 ± 0.75 s for 1.91. So a busy host is not needed.

We took that for chance in few peeks, and were wrong: `advect` had too much on both ranks in every run. Peeks came closely only once a visit had lasted 50 ms, so they missed `read_in`, which comes first.
A rank that sleeps in long visits is now peeked at all the time. Its visits also go by its own samples if their length differs from the host's. We did not measure those two apart. Seven runs then had 3.1 to 5.2% in a wrong function, where two had had 9.0 and 14.2%.
The error of sleep now counts its peeks, and not the samples that it lacks. Each function was within its error in all seven.

A log of each visit then showed that the last estimates were right to 1% of a visit, and that the first rows had left with early ones. A pool of long visits did not count its own error as doubt, so nothing held those rows back or sampled them closely. Now it does.
What is left is mostly the first visit, whose first 0.1 to 0.2 s pass before the agent samples: 1.5% of this run. `tests/bugs/function_names/rare_long_visits_lose_their_sleep.py` runs that seed, and allows 4%.
On another machine, 18 runs each had 1.2 to 5.0% before that change and 0.8 to 4.6% after it, and three of each passed 4%. So it gained nothing that we can show, and the script still fails sometimes.

**Test** `bench/books/audit.py build/laggard --seed 3001 --runs 100`, which depends on timing, so CI does not run it.
`Claims.ASampledFunctionIsNamedOnlyBeyondItsError` and `UncertaintyTest.TimeThatWasUnexplainedCountsForNamesThatComeLater` test
two of the causes.
