# Sleep that moved to another function stayed with an earlier one

**Found by** running [brief_functions_pass_their_error](brief_functions_pass_their_error.md) with functions that block, since its fix had left sleep out. We expected a small excess.

**How it showed** Eight functions blocked one after another, each for 2.6 s. One got 13 to 18 s, with a stated error of 1.3 s at most, and most of the others got nothing. Four runs of four were wrong.

**Cause** A sleeping thread gives no samples, so the agent peeks at its stack. It did so only while the rank was in doubt. If the visits stayed as long and slept as much, no doubt
ever came back, and the last place was kept for good.

**Fix** The agent already wakes four times a second. It now also checks on up to four sleeping ranks then, in turn. A check that finds a rank in a new place puts it in doubt, which
brings the close peeks back. The checks are also counted, as samples are, so the stated error covers the distance between that count and what was booked.

| Option | Verdict |
|---|---|
| Go on peeking 43 times a second | Not built. Each peek is a wake-up, for as long as a program does any input or output |
| Only widen the error | Not built. It would have to be all of the sleep, so no finding could name a function that blocks |
| Let every check count towards the division | Not built. A few rare peeks would move shares that are right. They count only when one shows a new place |
| Rare checks that raise doubt (chosen) | Twelve runs of twelve were within their errors, on a busy machine |

With 16 functions of 1.3 s, each got between 0.35 and 3.24 s in four runs, where most had got nothing. On a host with 128 sleeping ranks each is checked only every 8 s, so a move is found that much
later. We did not measure what the checks cost the program.

The script later failed once in CI: the last function had 1.84 ± 0.69 s for 2.60. In 40 more runs its miss reached 1.0 times its error. The count of peeks was itself up to 0.57 s short, since it does not show just when sleep moved. That stretch is now part of the error by chance. In 40 runs the worst miss was then 0.55 times its error, and the median error grew from 2.4 to 3.2 s. The times are no better.

**Test** `tests/bugs/function_names/sleep_stays_with_an_earlier_function.py`, and `UncertaintyTest.TakesInSleepThatChecksHaveFoundElsewhere`.
