# The last pass, and ranges that follow the misfit

**The problem.** About one run in twenty of the oracle had a false sentence, and 8% of the ranges missed the truth. Findings were priced, merged and cut after the gate had tested them. A range's width came from the misfit of a step's
summed waits, in which errors cancel, and a pipeline's model claimed to have none.

We read most of the 81 false runs among 1,580, from the seeds 731,000,001 and 732,000,001. No cause had more than a tenth of them.

## What tells that a range will miss

Of 1,355 savings in single steps at full detail:

| The model | Savings | Missed |
|---|---|---|
| Each wait is off by under twice what decoding explains | 872 | 4% |
| By two to five times | 143 | 11% |
| By more | 27 | 56%, nearly all too high |
| A pipeline | 306 | 13% |

The place in the list, the number of groups and barriers told next to nothing. The large misses were slow links that no finding named, which set the pace once the named cause was gone.

| Widening, tried on those savings | Hold | Single figures |
|---|---|---|
| None | 92.0% | 63% |
| 0.3% of the run on all | 93.1% | 45% |
| Half of the transfers that were found but not believed | 93.0% | 61% |
| A quarter of the unplayed time | 93.7% | 45% |
| Each wait's misfit, beyond 1.5 times that of decoding | 93.5% | 57% |

We took the last, and gave pipelines 12% and their own misfit. The foot falls to half at most, or any program with irregular neighbours would get "at most". Unbelieved transfers were left out, since ranks that start
apart would make them too. A saving that passes a measured limit is still cut there, but its foot now falls by as much again.

## The last pass

`report/audit.cc` runs after all else. It tests "throughout" and the rhythm of stalls, each stop of a path over its whole window, a count against its claim, and what a finding says of those above and below it.
It only takes clauses away. A finding that went would spoil the prices below it, so tests that drop one stay in the gate: waiting that another's load explains, and stalls that repeat an overload.
So it does not test every sentence, and claims are not measured a second time.

| Tried | Result |
|---|---|
| Naming a rank only if it passes the stored error | Not built. In 7 of the first 10 runs that blamed more ranks over budget, all of those ranks had a true cause |
| A stall in ticks must keep its lead over wider spans | Mended ranks that a link keeps out of step, but not teams that drift apart |
| A pipeline's stages are told only if the schedule misses by under a fifth of the ladder | Four wrong ones missed by 0.24 to 1.1. Of 14 right ones, 13 missed by 0.1 at most |
| Rebalancing takes on the doubt of even work | Mended none of three runs |

## Results

On the 1,000 runs from seed 741,000,001, with all three commands:

| | Before | After |
|---|---|---|
| Runs with a false statement | 40 | 30 |
| Large causes named | 88.1% | 88.2% |
| Ranges that hold | 94.3% | 96.2% |
| A range's top over its foot, in the median | 1.22 | 1.25 |
| Savings that are close, which needs a range within twofold | 70% | 61% |

These runs led to one fix only, of [a new fault in `diff`](bugs/diff_calls_the_busiest_of_teams_the_mean.md) that made 8 more false. On 550 of the runs that we had read, 26 false ones became 9. So mending kind by kind carries over poorly, and will not reach the aim of 10 in 1,000.

Some of the 30 are likely true. The oracle compares slow links with a median that they set themselves if they serve over half of a group, and takes moving load for stalls when it tests their period.
Nine of the 30 break only those two rules. Of eleven such runs that we read among the others, nine had just the planted ranks or period. The rules were left as they are.

## A second round

We read the false runs of 4,700 more: 2,710 from seeds 741,000,001 and 751,000,001, then 985 from 761,000,001, and then 1,000 from 771,000,001. Each batch was scored with the fixes of those before it.

| Batch | False before its own fixes | What its fixes mended |
|---|---|---|
| The first | 99 of 2,710 | About 60, of which 30 broke the two rules above |
| The second | 18 of 985 | About 7 |
| The third | 32 of 1,000 | About 9 |

The batches differ by more than the fixes gain, and nearly every false run of a new batch had a cause that no earlier one had. The third's were all false before this round too.

**The two rules.** Neither sentence could be made true by other figures, since the oracle measures against the group's median and the largest rises, whatever is named. So each is now left out where the untouched values do not show it, and the finding stays.
A link that serves most of its group is `doubtful`, and the advice says that the few others may have less to exchange. A period that shows only beneath other causes stays in the JSON, and the advice speaks of even intervals. Most of the sentences that went were true of the planted cause.

**Ranges.** These were tried on the 5,623 savings of 2,400 runs, of which 30 runs had one that was off by over twofold.

| Rule | Such runs | Top over foot | Within twofold |
|---|---|---|---|
| None | 30 | 1.28 | 66% |
| The foot times 0.6 if no model gives the waits | 25 | 1.29 | 63% |
| Times 0.5, also in all ticks | 21 | 1.29 | 61% |
| On top of 0.6 in both, a later foot falls by half of what earlier findings may save beyond their figures | 22 for 23 | 1.32 | 57% |
| Without barriers, it falls by a fifth of all that they save | 23 for 24 | 1.45 | 60% |

We halve the foot, but in ticks only if long spans of them refute the model: halving all lost the twofold range that a plain overload in ticks has. The last two rules cost much and mend next to nothing, since what is left misses by far.
A top rises by half of what the others are not sure to save, for a finding with no foot and for all in ticks.

| Tried | Result |
|---|---|
| No untimed work where the model has teams that never meet | Mended none of three runs, in which the model lacks those teams |
| No slow link in the joining wait of half of a pipeline's ranks | Mended two runs, and lost a true link between two replicas |
| Taking a stop out of what imbalance cost | Made three of 41 runs false, since the oracle counts a stop as uneven work |

**Result.** On 1,000 fresh runs from seed 781,000,001, with all three commands, 20 have a false statement. 86.3% of the large causes are named, and the old code names none of those that are missed. 96.5% of the ranges hold, at a median width of 1.26.
Two of the 20 were new: the correction by exact sums was added to one that the exact bounds had made already. That is mended, and the other 18 are `LEFT` in the test. Of 100 fresh runs with counts, two blamed a sound link, as they did before.
A host that waits just as long as one with a heavy halo now gets no such blame. The one beside a heavy host still does.

**What is left.** A slow transfer that others hide, teams that drift apart in ticks, and pipelines of two replicas or two stages make about half. In about one run of 700, even work would cost time, and the oracle then calls "imbalance cost at most" false whatever its figure.
The last pass still only takes clauses away, and the clamps of `settle_sums` remain.

A later review gave both rules the planted ranks or period as the finding, in the solvers, climate models and coupled models of up to 500 ranks from seed 741,000,001 to 741,000,899. The rule on links refused none of 120 links
that serve under half of a group, but 5 of 16 that serve more. The rule on periods refused none of 14 daemons that are alone in their regions, but 7 of 32 with other load there. So both do call true sentences false.

## A third round

We read the false runs from seeds 781,000,001, 791,000,001 and 801,000,001, and mended the kinds that came more than once.

| Kind | Now | Runs mended |
|---|---|---|
| Daylight as stalls, in a region that skips steps | A rise is load if many ranks bear as much in the runs on both sides, and it shows next door or they swing far higher | 2 of 5. The rest are over budget |
| Two stages that are each heavy in a region, and no pipeline was found | Dealing out has no foot, nor has the cost of imbalance | 3 |
| A rebalance that is the load's own fall | Its step must be longer than the next, beyond the waiting for those that were behind | 3 of 4 |
| A foot under a fifth of its top | "At most" | 2 |
| A sound link in a pipeline | None on nearly half of the ranks in widened windows, nor in ticks without a whole host | 2 of 3 |
| With counts, a host that only waits as long as a slow link | It is not blamed if it was counted with a link that has its finding | 2 |

| Tried | Result |
|---|---|
| Refusing a ladder that the joining wait levels | No run that we tried changed |
| No link on whole pipelines that span four hosts | It did not mend 771,000,309 |
| The rule for daylight also in windows without lists | No run changed |

**Result.** It did not carry over. Halfway through, 10 of 995 unseen runs were false. Near the end 20 of the next 1,000 were, and with the final code 24 of the 1,000 from seed 811,000,001. All of those 44 were false before this round too.
We did not score the old code on the other runs of these sets, so the gain on unseen runs is not known, and is at most small. The 24 break 25 different rules.
85.2% of the large causes are named, and 95.4% of the ranges hold, at a median width of 1.22. The aim of 10 is not met.

Seed 781,000,585 draws 97,920 ranks in three groups, and its report took over a minute on two busy cores, nearly all in the search for partners. That was not changed.
