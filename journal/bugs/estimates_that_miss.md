# Some drawn programs get a false statement, mostly a saving that is off by over twofold

**Found by** The oracle, `bench/oracle/score.py`.

**How it showed** Release 1.2 says something false in 45 to 54 runs of 1,000.

**Cause** The false runs of 4,000 were sorted by what the program did, how it was traced and what the replay had made of it. No one cause has
more than a sixth of them.

**Fix** These were mistakes, and are mended. No rule of the oracle was changed.

| What was wrong | Now |
|---|---|
| Output in turn was an overload if the ranks' parts were uneven, and a standstill if hundreds took turns in ticks | It is turns, also in the account of ticks |
| A quick set-up was no part of its own, so the main loop was a slowdown | Its share of the steps counts too |
| A long set-up got the advice on weights | The part that is largest in steps and imbalance together gets it |
| Evening out and weights also moved the time of slow waits | They move only work |
| Stalls in every step were priced with the load beneath them | A rank that stands alone in time and among its neighbours has a stall |
| A stall in all regions had its whole size told of one | That region's own is told |
| A slowdown was priced on values from which dropped causes had been taken | It is scaled anew |
| A phase with even work was not seen, so weights promised too much | A wait of its own shows it |
| Widened windows hid stalls and noise, and cut one rhythm into two findings | Waiting that the replay lacks goes to them, and the two are joined |
| The flickering edge of a fixed load was a path | A third of the ranks must be others |
| In ticks, a region of a long step was a regrid, and a spell that the peers made up at once was an overload | Neither is a finding |
| Without a clock, the wall time had the bias of decoding, and teams that end apart seemed to lack waits | The exact mean corrects it, and a team that waits shows that none is missing |
| Ranks that had run ahead seemed to do untimed work, or to share a long step | A rank that makes up more than a step rules out the first, and the least wait bounds the second |
| Weights were promised what runs in turn, and "next to nothing" in ticks | Turns are left out, and ticks get no such sentence |
| A region that runs now and then seemed to change from step to step | It is dealt out by its last run |
| In ticks and widened windows, weights moved even work to ranks that are then waited for in another phase | If waits between the regions would take half of the gain, the range allows for it |
| A slowdown in a wait was priced at what all ranks had alike | Its range reaches all that the work does not explain |
| Load that climbs and falls was priced with its noise, as one figure | Its calmest steps bound the noise, and much of it makes a range |
| What lasted in single regions of widened windows had "no pattern" | Each region is tested too |
| In steps, uneven parts that run in turn counted as imbalance | They are turns |
| A set-up got the advice on weights where the main loop was even | A part gets none if another has twice its steps and more time |

Where the trace cannot decide, less is said. One rank's slow transfer can lie beneath the others' imbalance, so unexplained waiting now lowers a
range's least end towards that rank's work and shortest wait. In ticks, rebalancing and the rest get "at most" without load that moves or with much idling, and
a spot gets "less". What changes within a few steps is told only where single steps show it.

On the 2,000 runs from seeds 7,300,001 and 9,100,001, by which these were found, 94 false runs became about 43. The gain is smaller on runs that nobody had seen: from seed
9,300,001 it is 40 against 30, with 85.6% and 86.3% of the savings close. Without measured noise, from seed 9,200,001, 52 became 40, and then about 34 by fixes that those runs
led to. `causes_bench` names and prices as many causes as before, under all five noises. Each kind is rare, so each fix mends few runs.

The table's last nine rows, with the fixes for ticks and teams, took 2,500 other runs from 78 false ones to 61, and the close savings from 87.6% to 88.2%. Those runs led to most
of them. From seed 9,600,001, which did not, all three commands went from 28 false runs of 1,000 to 26, and the close savings from 88.2% to 89.2%.

Release 1.4.1 was scored beside 1.4 on the 300 runs from seed 731,000,001, which led to no fix.

| | 1.4 | 1.4.1 |
|---|---|---|
| Runs with a false statement | 27 | 13 |
| Large causes named | 78.9% | 89.3% |
| Ranges that hold the truth, at the same median width of 1.22 | 84.7% | 90.8% |
| Runs over budget that blame other ranks, of 75 | 4 | 5 |

Both were scored with today's oracle, which deals work out as 1.4.1 does. Under its own, 1.4 has 29 false runs, and 85.6% of its ranges hold. The 13 runs break 15 different rules. We sorted the ranges that miss by kind, place in the list, coupling, phases and share
of communication. Only slow links stood out, with 7 of 35 too high. Widening every range by a tenth would make 95% hold, but leave no single figure, so we did not.
[A last pass and wider ranges](../the-last-pass.md) came after these figures. Where the budget has cost steps their lists, even the worst stall can be missing.

**Still open** A transfer that is slow on a few ranks, and wholly hidden by heavier ones, leaves the very values of a run without it. The other
kinds that remain are `OPEN` in the test, with a seed each. The largest is delays inside a wait in ticks, which put ranks out of step just as uneven work does.

| Tried | Result |
|---|---|
| In ticks, whether a rank's leads add up over longer spans | True and false cases overlap throughout, since noise adds up too |
| In ticks, a bound on the cost from the squares of each rank's total | One run of 177 was mended, and three lost a close figure |
| All unexplained waiting in widened windows as hidden imbalance | Seventeen more false runs of 2,000, from delays inside waits |
| Doubt that grows as earlier findings leave less waiting | The close savings fell by two points |
| The slow transfer's floor at full strength in every saving | They fell by over one point. It is twofold unless a tenth of the run is unexplained |
| "At most" for all uneven steps in ticks | Not built: 7 such figures of 2,500 runs are false, and 87 close ones would go |
| Only a part of the decoded sums' bias in the wall time without a clock, or the longest few neighbours together | Two or more of 864 runs are still over 2% off, where three were |
| All waiting that widened windows hide as the top of the stalls' range, also under barriers | No run was mended |

Savings still depend on the budget, since widened windows hide what comes and goes. Weights for a small spot get two figures, since no trace shows where load
lies inside a rank. The programs of the blind trials are lost, and five were rebuilt in `tests/test_hard_answers.py`. That also has tests, expected to fail, of the
budget, of the spot, and of noise that lingers.

**Test** `test_what_was_once_false_is_true` in `tests/test_oracle.py`, whose every case fails without the fixes, and
`test_the_reports_estimates_hold_in_hard_programs`, which is expected to fail. `tests/test_oracle_last_pass.py` has more of both.

**Now** [Facts are measured again, and estimates are worded as such](../facts-and-estimates.md). The savings that miss are estimates, and the manual gives their rate. A few runs in 1,000 still get a false fact.
