# A function that runs for only a second or so could be off by more than its stated error

**Found by** `past_functions_go_on_getting_time.py`, in its first form, which failed in 4 runs of 17 on busy cores.

**How it showed** Of 160 functions that ran for 1.3 s one after another, one got 1.96 ± 0.44 s. By the program's own stopwatch, 12 were past their error in 14 runs.
Most were among the first ten. With several busy neighbours on its core, one got 4.5 ± 1.1 s.

**Cause** A division of a stretch is kept until samples surely show another. A function that begins or ends between two looks may have too few for that, and its
neighbour gets its time. The stated error counts chance in the samples and unexplained time, but not this lag.

**Fix** The lag is measured. Beside what it books, the agent keeps a plain count of each process's samples, and a function's error is at least the distance between the two,
and two standard errors more. Where the division was right, the distance is chance and adds little.

| Option | Verdict |
|---|---|
| Follow each sample | Not tried again. It brings back [wrong blame by chance](programs_with_their_own_books.md) |
| Add one look's time at each change | Rejected. The change that is missed adds nothing, and each one that is found costs a finding its name |
| The distance, from the split at each look | 3 runs of 10 still failed, as 3 of 5 did before. Rows wait for samples, and then go by a later split |
| The same, from every split until the rows were sent | Chosen. None of 12 failed |

That left two holes. Time asleep had no such count, and [was far worse](sleep_stays_with_an_earlier_function.md). And a row that is held up for over 3.5 s, or sent again after a failure, goes by
its spell's last split. So the distance is now also taken with all time booked in that way, and the larger one counts. That is tested on recorded samples only, in `TakesInTheLastSplitForRowsThatAreSentLate`.

**Test** `tests/bugs/function_names/brief_functions_pass_their_error.py`, `UncertaintyTest.TakesInWhatAnOutdatedDivisionHasMoved` and `TakesInEverySplitThatARowMayHaveGoneBy`.
