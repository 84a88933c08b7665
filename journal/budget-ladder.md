# Losing the least when a block does not fit

**Problem.** Measured timings, stretched to 32,768 ranks, need twice the budget. The first ladder had ten rungs
for the whole block: a region bound of 10%, 25% or none, then windows of 2, 4, ... 64 steps. Each halved the size, so
MITgcm spent 78% of its allowance, and every region lost its bound. Each block started from full detail and
was coded up to five times: the run took 1.9 times the processor time of one that fits.

## What there is to give

Bytes a step of values and of lists for 64 steps of MITgcm's 357 ranks, with the wavelet codec. The error is
the RMS of single steps, shared out by their sums, over the step's maximum.

| | Values | Lists | Error |
|---|---|---|---|
| Full detail | 741 | 1,062 | 0.52% |
| Regions within 25% | 462 | 1,061 | 0.55% |
| No region bound | 416 | 1,061 | 0.56% |
| And half of the steps in pairs, in one stretch | 305 | 1,308 | 0.86% |
| The same pairs spread out | 316 | 1,312 | 0.84% |
| As many windows, one of them 17 steps wide | 328 | 1,081 | 1.04% |
| Windows of 2 | 187 | 1,548 | 1.06% |
| Of 8 | 39 | 1,196 | 1.50% |
| Of 64 | 7 | 1,081 | 1.80% |

Region bounds are cheap to give, and windows dear. We feared that mixed widths would upset the codec, but they cost
4%. A window costs about the same at any width: one step's bytes times width^-0.1. Its lists come on top of its
steps', so with few ranks pairs are larger than single steps, and no fixed ladder falls steadily.

## Measuring instead of trying

Asking the codec for each region's bytes would tie the budget to each of its modes, and says nothing of bounds
that were not tried. Instead the leaves take 128 ranks each, subtract each rank's level times the step's mean, and price what then misses
each bound. Against the real coder:

| | Real over estimated, from 10% to no bound | Correlation of the regions' savings |
|---|---|---|
| MITgcm | 1.19 to 1.31 | 0.87 |
| AMReX | 0.94 to 2.17 | 0.91 |
| p4est kernels | 1.24 to 1.36 | 0.94 |

The same pass gives the distance between each two steps, and takes under 3% of a run's processor time. From it the root builds
100 to 400 rungs. Windows came from dynamic programming on bytes plus loss, and now from [a simpler table](waits-first.md#a-smaller-ladder).

| Search | Codings of a block | Weakness |
|---|---|---|
| From full detail, passing over hopeless rungs | Up to 5 | Underspends by up to half |
| From the last block's rung | Not built | Follows a change in the noise late, and cannot order regions |
| From the estimate, times the last block's error | 2 or 3 in the first three blocks, then 1 in 29 of 29 | See below |

We chose the last. The ledger carries two floats, so a new root chooses as the old one would. One coding is enough because
the allowance is cumulative: a block may leave up to a fifth of its room to the next. Short runs have less slack, and take two or three.
Full detail is tried every 32 blocks, to keep the advice on the budget honest.

Twelve workloads at 90% to 10% of their size spent 99% of the allowance or more in 58 of 60 runs, and 92% in two that were a single block
with two windows. The estimate is poor where the codec finds structure, as in `tidewater` and `knapsack`: loosening saves less than it
promises, and blocks take up to five codings, or eight where most of the room is still unspent. There it once passed over the last rung with lists, so
that rung is now tried whenever the lists alone fit.

## Which region goes first

The bound that costs most, over a power of the region's size. AMReX at 2,048 ranks and 6,500 bytes a step:

| Power | Regions that keep 10% | Error |
|---|---|---|
| 0 | 70% | 0.264% |
| **0.5** | 45% | 0.246% |
| 1 | 31% | 0.232% |

Power 0 keeps the most bounds, but those of regions with a ten-thousandth of the step, at the cost of the large ones that users look at.

Bounds for each tile were not built. The coarse band is common to all tiles, so the codec would need two frames,
and windows, which lose far more, are common to all tiles anyway.

## Single steps

Sharing a window out by its steps' sums took the error of 64-step windows from 5.7% to 1.8%. Adding the difference instead of
scaling, or weighing by each step's spread, gained 3% at best. But exports and Python did not offer it, and it failed twice:

- In the stretched run each copy writes output in another step, so the sums say nothing, and the error was 3.3%. Coupled
  components would do the same.
- At 174 bytes a step the sums go with the lists, and the error was 4.8%, even with odd steps kept as windows of their own.

So a widened tile keeps each step's mean for each 32 ranks, where that lies far from its share. That gave 0.93% and 1.7%, and
cost the first run three of its 62 windows. The unit grows with the noise of single ranks, so that pure noise stores
almost nothing.

## Pace

The allowance is cumulative: a line from zero to 90% of the budget at the planned end, less what was
spent. A fixed allowance for each block would throw away what quiet hours save. Past the plan the
line is 1 - 0.1/x of the budget at x times the planned length, which is "half of the rest for each
doubling" without steps in it.

With a plan in seconds, the default of 12 hours allows 21 kB a second. By arithmetic, a ten-second
trial with millisecond steps would be widened while 99.98% of its gigabyte went unused. Such a plan
therefore starts 5% of the way along. A plan in steps is the user's own word, and gets no head start.

A plan in steps once could not borrow from later at all. Stopping one node closes a block of a few steps, which has earned less than any
record takes, so it became a gap with 90% of the budget unspent. Spending the whole allowance made that usual, and a fault check found it.
Any block that cannot wait now borrows for its least detail.

## No plan at all

That head start was not enough. 16 ranks with 40 regions and 1,000 steps a second lost 27,456 of
120,000 steps to the budget in two minutes, with 95% of it unused. They need 128 MB at full detail.
A 12-hour run of the base size must still get 90%. The allowances of four curves, by arithmetic:

| Share of the budget | At 2 minutes | Earned a second at 10 minutes | At 12 hours |
|---|---|---|---|
| A line from 4.5% | 47 MB | 20 kB | 20 kB |
| A line from 30% | 302 MB | 14 kB | 14 kB |
| 5% for each doubling of the length | 475 MB | 120 kB | 1.7 kB |
| From 27%, with the square root of the time | 303 MB | 62 kB | 7.3 kB |

The second drops a busy run from full detail to almost nothing in one step. The third starves the
last hours of a long run that is over budget. We chose the last, and that run now keeps every step at
full detail. A known time limit keeps the first, since an even pace is best for a run that uses it.

## Wider than a block

The ladder used to end at one window of 64 steps. Summing steps in the agents would go further, but
needs a second kind of row and a change of stride that all hosts agree on. Instead the root orders a
longer block, and leaves sum its rows into one window. The rings must hold them until it is saved
either way.

## Against release 1.0

`bench/over_budget.py` gave these shares of the allowance, and these RMS errors of single steps, once the
ladder was built. Release 1.0 reads a step as an even share of its window.

| Workload | Spent | Error | Release 1.0: spent, error |
|---|---|---|---|
| MITgcm, stretched; 1.9 GB at full detail | 109% | 0.93% | 78%, 4.0% |
| AMReX, stretched | 109% | 0.27% | 97%, 0.27% |
| `noisy` | 110% | 0.67% | 108%, 0.86% |
| `incompressible` | 111% | 28% | 90%, 28% |
| MITgcm's 357 ranks in 1,260 bytes a step: the lists and 0.13 bits a value | 109% | 1.4% | 104%, 5.6% |
| The same in 174 bytes a step: 0.13 bits in all, and no steps' lists | 97% | 1.7% | 28%, 5.7% |

A run of MITgcm with half the budget that it needs took 1.4 to 1.5 times the processor time of one at
full detail. With release 1.0 it took 1.9 times.
