# False savings, sorted by kind

## The problem

After [savings became replays](savings-as-replays.md), `report` still had a false sentence in 76 of the oracle's 2,000 runs from seed 910,000,001. In 55 of them a saving or a cost was false.
We read each beside its model. About a third had a slow link that the report had not found, and ten had a false saving for a link, mostly one that was put on the wrong ranks. No other kind had more than a few runs.

Each change was scored by itself on those false runs. To see what it cost, we also listed each saving of the 2,000 runs that was no longer close, or had lost its foot. The oracle was not changed.

## Kept

| What was wrong | Now | Runs mended |
|---|---|---|
| In ticks, even work was said to save at least the difference of the ranks' totals, though one model had a host staying on in a wait | The foot is no more than what that model leaves | 4 |
| Where ticks hold more work than the mean rank had time for, a part of the waiting was called sure | All of it may be a transfer's | 2, one of them among those above |
| A saving for dealing out was cut to the imbalance that earlier findings had left. But ranks whose work is removed wait instead, so there is more | Its top allows for the removed work | 3 |
| After "Dealing that work out evenly", the next finding was priced as if the work had vanished | The other readings deal it out, so the range holds both | 3 |
| Work was dealt out by work and slow transfer together, and so spared the ranks with a bad link | It goes by work alone | 2. A run that was false already got another false sentence |
| Without barriers, the ranks' own slow transfers were booked as turns | They are communication | 2 |
| Stalls were priced with what the middle rank had in the same step | One reading leaves that out | 2 |
| In ticks, weights were taken to shorten stalls that were told as uneven work | Their range also holds stalls that stay whole | 1 |
| Removing a group's excess saved nothing, and dealing it out did harm. Both were cut to zero, so dealing out was advised | It is not advised while removing saves nothing | 1 |
| The saving for dealing out had the model's doubt, but not the rest of the larger saving's range | It has as much room as that | 1, and 13 savings are a little wider |
| A step played by itself forgot the stays of a barrier that had only one phase | It keeps them | No run, but one sentence. Three runs lost their feet. It stays, since the two ways of playing a model must agree |

A real training job showed one more. Its first step was said to take 1.51 s in loading data, and fixing that to save 2.70 s. The saving was of all regions that had risen, and the finding now names them.

## What failed

| Tried | Result |
|---|---|
| A slow transfer may hide twice the unexplained waiting, wherever the waiting does not follow the model | 2 runs mended |
| The same wherever over 3% of a run in single steps is unexplained | 1 run by itself, and 2 more with the rule above |
| The greatest doubt wherever the waiting does not follow the model at all | 2 runs. With these three rules, the savings in single steps that read "at most" rose from 1.5% to 3.5%, and the close ones fell from 85.2% to 82.9%. All three were dropped |
| The first two, but only where no link is known and the run has several hosts | 3 runs mended, and about 20 lost a true foot or a close figure |
| Rebalancing as unsure as even work, in seconds | 14 savings were no longer close or lost their feet |
| The cost at which rebalancing pays, from the range's foot | 1 run (910001543). But it lowers every such figure by 40% or more, and `break_even_counts_gap` failed. The score below was taken with it, and counts that run as false again |
| Dealing out the earlier finding in the likeliest figure too | 3 runs mended and 1 made false. Two unit tests, whose truth is the removal, failed |
| Stays of two deviations and not three | One sentence, and no run |
| Stays of ranks that fill no host | 2 runs. Not pursued, since it [had cost most feet before](savings-as-replays.md) |
| In ticks, no waiting is sure if any model has stays | 2 of the 4 runs that the kept rule mends |
| Ordering the fixes by savings that may be negative | No run |
| Letting masked causes save all that single steps leave unexplained | No run, and six wider savings |
| Levelling a slow host anew if its search had taken its link too | No run |
| A sentence under the findings that moving work may save nothing | Not scored. It makes no figure truer |
| Ruling out hidden links on one host | Dropped without a score of its own, since the oracle's programs have several hosts or none |

## The score

Only `report` was checked, without measured noise, and without comparing runs over budget with full detail.

| Before, after | 2,000 runs from 910,000,001, which led to the changes | 1,500 from 912,000,001, which did not |
|---|---|---|
| Runs with any false sentence | 76, 56 | 55, 50 |
| Runs with a false saving or cost | 55, 35 | 33, 28 |
| Those in ticks | 17, 9 of 292 | 8, 6 of 214 |
| Close savings in single steps | 85.2%, 85.7% | 85.0%, 84.9% |
| Close savings in ticks | 32.1%, 31.0% | 33.6%, 33.6% |
| Close savings over budget | 57.6%, 57.7% | 61.7%, 61.0% |
| Ranges in single steps that hold the truth | 92.9%, 93.8% | 93.6%, 94.1% |
| Top over foot in single steps, in the median | 1.22, 1.22 | 1.22, 1.22 |
| The same in ticks | 2.32, 2.64 | 2.49, 2.50 |

Our wrong guess was that the commonest kinds would recur. Most of the gain is on the runs that were read. Of the others, six were mended and 912001033 became false. The aim of 3 in 1,000 is far off.

## What is left

We then read most of the second set's false runs too, so it is no longer unseen. The largest kinds in both sets are these.

- A slow link that is not found, or is put on the wrong ranks. Widening the ranges costs several true figures for each false one, so only a better search helps.
- Pipelines of two stages that are played as barriers, in which dealing out a heavy stage is promised too much (seeds 912000369, 912001409).
- In ticks, load that comes every few steps looks lasting, and weights are promised a saving (910000244, 910001556).
- Moving load that is told as stalls, so that the two trade their savings (910000283, 910001952).

One rule of the oracle may be at fault. It tests "only a balancer that knows each step's work in advance could save it" with weights from the very step that they deal out (910000883, 912001205). Those runs count as false.
