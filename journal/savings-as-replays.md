# Savings that hold under every reading and model

## The problem

[The oracle](oracle-of-real-programs.md) found a false sentence in 89 of 1,000 runs, and most of them had a figure that was off by more than twofold. GROMACS was promised 6.5% to 9.2% and saved 37%.

We first asked whether the change that taught the analysis [pipelines and links](causes-that-overlap.md) had harmed the other programs. It had, a little. On the same 500 seeds, and without the rule that it had brought,
`report` was false in 16 runs before it and in 21 after. Eight were new and three were mended.

We then read every false figure in 2,973 runs from seed 900,000,001, beside the model that had been learnt. All counts below are of those runs, so they flatter the changes.

## The design

1. **Work that is dealt out goes to the lightest peers first,** phase by phase. Where the peers are alike, that is the same as before. The oracle's truth was changed with it.
2. **Each way of reading the findings is a replay of its own.** In one, each cause has what its search saw. In the second, stalls and load also have the noise around them.
   In the third, named ranks have all of their excess. Before, a cause was measured beside one reading of the others and priced beside another.
3. **Waiting that the model does not explain is played in both ways.** It may be for a partner that the model lacks, and then goes with the fix. Or it may be the rank's own transfer, and then stays.
   The second model is built from each wait's misfit in eight spans of the run.
4. **Groups with waits of their own are never one barrier.** One barrier gives the sum of any waits, so it often won. But it hides that a link holds a component back.
5. **Load that moves is priced after the named ranks in its region.** While one rank is still slow there, dealing out the rest saves little.
6. **A finding says that it needs those above it, unless it surely does not.** Before, it said so only if the likeliest figure showed that it did.

## Smaller mistakes

| What was wrong | Now |
|---|---|
| A range that was cut to the exact waiting lost its width, so the worst fits printed one figure | Its foot shrinks with it |
| The saving of dealing out had the relative doubt of a saving, but it is a difference of two | It has the larger one's doubt, and reads "or less" if it may gain nothing |
| A slow device was compared with the median of all, half of which were a heavy stage | It is compared with the peers of its claim |
| The coupler was taken to be the longest wait, which beside a slow link is a component's reduction | It is the wait in which even the quickest rank of a group stays |
| Decoding spilt a short wait over onto the next group, which made it a wait of all | The group's median rank counts |
| Rebalancing was played from each interval's second step. Where the first has a region that seldom runs, it lost 8% | It is played from both, and not advised if it can lose |
| The idle time of a pipeline beside a slow device was called imbalance | It lies between the schedule's share of the mean work and of the most |
| In ticks, some rank is always yet to be reached by a delay in a wait, so that looked like uneven work | A span must be long enough for a delay to reach all ranks |

Without a clock, a run lasts as long as its longest rank. We corrected that rank by what the decoded mean lacks, but the lists hold its values, so it lacks little. Of 1,348 runs, these were over 2% off.

| The longest rank | Runs |
|---|---|
| Corrected by the mean, as before | 5 |
| As decoded, less 0.5% | 9 |
| **That in single steps, and the corrected 98th percentile in widened windows** | 0 |

## What failed

| Tried | Result |
|---|---|
| Deleting the clamps of `report/sums.cc`, with one factor that scales all played savings to the exact waiting | 72 of 800 odd traces no longer added up, and three true figures in the unit tests fell 8 to 25% short. A dealt-out saving and the rest after a removal are steps of two different replays, and untimed work, idle threads and ranks that run on have none. The clamps stay |
| A foot of p² / (p + h), for a saving p beneath hidden waiting h in ticks and widened windows | It mended about five more runs. But 39% of the savings in ticks read "at most", and 15% were close. The truth lay as often above p as below, so hidden waiting now widens both ends by up to 35% |
| Letting any rank stay on where the partners are not known | Every rank near a heavy one does, and feet fell to nothing. A whole host must now stay |
| The same where all waits follow all work in the columns | The neighbours of the simulated slow host are whole hosts too. Its saving read 8.7% to 26%, where it now reads 25% |
| For ticks that hold more work than the run had time for, the model without meetings as the likeliest | It mended two runs and gave both another false sentence |
| The imbalance of the ranks' totals as the top of what weights save in ticks | Pipelines were promised up to 19% where weights save under 2%. The weights themselves are now played without meetings |

Our wrong guess was that most misses came from the model. In several of the first ones that we read, the oracle had taken a slow host's daylight away along with its slowness, so that a host 9% slower "saved" 17%. That was corrected in the oracle.

## What no trace can tell

**A slow transfer in a step's only wait, beneath heavier ranks.** Let the slowest rank work for W, and another for w, with a transfer T ≤ W − w. That rank leaves the barrier T late, and arrives at T + w.
It waits W − T − w for the slowest and T for its transfer, which is W − w in all. So every value is that of a run without the transfer, but for the one step in which it began, and if it grew slowly
that difference is within the error of decoding. Yet even work saves T less. Only a second wait region, or a trace of the mended run, shows it.

**A cost that does not move with its cells.** Suppose that rank 0 has half of a strip of metal and spends time on it. That time may be in proportion to the metal, or the price of touching any. Both programs leave the same trace.
A new cut halves the time in the first, and gives it to two ranks in the second. Meep seems to be of the second kind.

## The score

Only the sentences of `report` were checked, in runs of up to 2,500 ranks, by the corrected oracle. The search for links and stages was improved at the same time, and has a large part in the gain.

| | Seeds from 900,000,001, before | The same, after | From 900,003,001, to which nothing was tuned |
|---|---|---|---|
| Runs with a false figure | 58 of 992 | 20 of 992 | 3 of 297 |
| Ranges in single steps that hold the truth | 86% | 92% | 94% |
| Their top over their foot, in the median | 1.22 | 1.22 | 1.22 |
| Causes named | 79% | 84% | 81% |
| Savings in ticks that are close | 44% | 31% | 30% |
| Savings in ticks that read "at most" | 14% | 24% | 20% |

So ticks paid for their truth with wider ranges. The false figures that remain are of findings that name the wrong ranks, of links that heavier ranks hide, of the grades of one load that are told as several sets,
and of teams that never meet.

## Real programs

`bench/advice/follow.py` ran each on four ranks, in ticks. Other work loaded the machine, so plain runs differ by up to 49%, and no row is sure to within a fifth. The promise is from the quickest of the first three plain runs.

| Program | Plain runs, s | With weights, s | Dealing out was to save | Weights were to save | The quickest runs differ by |
|---|---|---|---|---|---|
| GROMACS | 10.48, 14.67, 13.00, 14.67, 11.06, 10.58 | 8.27, 7.32, 7.16 | 22% to 32% | 32% | 32% |
| LAMMPS, a costly slab | 5.91, 5.96, 6.03, 7.30, 5.13, 5.43 | 4.32, 4.13, 4.11 | 28% to 41% | 35% | 20%; 30% against the run of the promise |
| Meep, a monitor | 3.05, 3.04, 4.05, 4.23, 3.32, 4.12 | 3.18, 3.81, 3.43 | 13% to 31% | 21% | **−5%** |
| Meep, a strip of metal | 6.96, 5.93, 4.76, 6.57, 4.75, 4.68 | 5.40, 6.93, 6.05 | 11% to 23% | 16% | **−15%** |

GROMACS is mended. Meep is not, so the aim of three programs within a fifth is missed.
