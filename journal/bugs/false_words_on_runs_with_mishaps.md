# Runs that hang, die or have irregular neighbours get false sentences

**Found by** The oracle, `bench/oracle/score.py --seed 7100000000 --runs 420`.

**How it showed** 53 of the 420 runs had a false statement. None was about who died, hung or was stopped, or where or when.

| Runs | What is false | Cause |
|---|---|---|
| 15 | "The run took 16.1 s", and its ranks died at 16.7 s | A tail of under 5% or half a second is left out without a word |
| 11 | "It got better ...: 37% before, 0.0% after", where nobody worked after a death | The timeline goes on through a hang in ticks |
| 8 | "Processes waited for 13% of the run", where they waited for 61% | A hang after the last step is in the run's length, but not in the waits |
| 4 | The same share is up to 4 points too high after a death | It is that of the living. One may call that true |
| The rest | Savings and the cost of imbalance, mostly beside a slow link | As in [runs without mishaps](estimates_that_miss.md) |

Other seeds show a sound link that is called slow among irregular neighbours, and a hang's first ticks as a finding of stalls.

The oracle was wrong at first too, and 74 of 210 runs were flagged where 31 were later. It had dealt no work out to empty ranks, counted the dead in means that are of the living, and let a stop
spoil its tests of "throughout" and of moving load. The seeds under 7,000,000,000 draw the same runs as before, and 30 of them got the same traces and marks.

**Fix** The first three kinds and the stalls were mended, from other seeds, but for one run that still "got better". That left 21 of the 420.

Twelve of those were mended next: [six with a stop](stop_hides_who_waits_for_whom.md), four shares of waiting, which now count the dead, the better balance, and a host that waited for two slow ones in turn.
Of 420 fresh runs from seed 7,200,000,000, 17 are false, and that is open. Three of them were true before. Each has a stop, and now has a false saving of a kind that runs without a stop have too.

**Test** `tests/test_oracle_mishaps.py`, whose open cases are expected to fail. `tests/test_oracle_last_pass.py` has the mended ones.

**Now** [Facts are measured again, and estimates are worded as such](../facts-and-estimates.md). A change in the timeline says that it leaves a hang out, and the steps of a stop count in no comparison. Such runs are a fifth of each scored set.
