# A stall is what stands above the field

## The problem

A refined patch that stayed on a rank for 120 steps was listed as a stall of 120 steps, and so was
daylight. Such load filled the head of `stragglers`, above the real stalls. One rank's series cannot
tell the two apart: both rise sharply and fall back. The reader also had a separate rule for each way
in which the writer can be wrong, and 47 constants together with `diff`.

## Options for moving load

| Option | Result |
|---|---|
| A long spell must top the region's slowest time beside it | Needs only the lists. But one slow host hides every lesser spell. Used only where no values are decoded |
| Spells that relay each other are one load | Not built. A slow patch leaves spells only at its rim, and they are far apart |
| Each rank's block levels | Not built. A mean of 64 steps shows nothing of a day of 72 |
| **The swell: the most by which any rank stays above its own light times, less what all share** | Chosen. Lasting load has no swell and hides nothing. A spell must be 1.5 times the swell on its calmer side |

One judge now takes both the writer's spells and the decoded ones. It raises a spell's usual time to
what its rank took on the slower side, so a change that stays is no stall wherever a block ends.

A long excursion used to swallow a brief one on top of it. Once the long one was refused as load, the
brief one was lost with it: 261 of 273 planted stalls on p4est. The reader now gets both, which lists
all 273, and 299 of 300 on AMReX against 292.

## What each rule buys

Each was taken out in turn, on 264 runs of [the simulated programs](second-generator.md) by steps.
With all rules, 3 runs had a false statement and 680 of 718 plain stalls were listed.

| Without | Runs with a false statement | Kept? |
|---|---|---|
| The usual time from the rank's two sides | 11 | Yes |
| The swell | 8, and 41% more statements | Yes |
| Doubt of the writer at a block's edge | 6 | Yes |
| Proof against the error bounds | 4, with 30 false statements for 4 | Yes |
| Scaling the sides by how far all ranks fell | 0 | Deleted: it did harm |
| The benefit of the doubt for the writer's brief spells | 3 | Deleted |
| Leaving the writer's long mild spells to the reader | 3 | Deleted |
| Dropping an episode that is a whole group | No test changed | Deleted |
| Output found from all steps together | Fails the test of overfull blocks | Yes |

With no values searched, as in most of a large trace, 24 runs had a false statement and 619 stalls
were listed. Without the lists beyond a block's edge that was 35 runs, and without the test against
the slowest time 58. So `--thorough` is truer, as well as fuller.

## Ticks

The oracle showed ticks to be the weak part. Here are runs cut by the clock, and stalls of at least two ticks:

| Design | Runs with a false statement | Stalls listed |
|---|---|---|
| The others run out of work, and the values are searched too | 14% | 18% |
| Without the search of values | 9% | 18% |
| One region, at least two ticks, the others under a quarter of their work | 2% | 29% |
| Or the region seldom takes a whole tick | 2% | 61% |
| **And a stall may be spread over regions, if the others wait** | 3% | 61% |

The fourth row finds stalls where ranks wait only for neighbours, so that most go on working. It scored
best, and then missed both stalls of 200 ms in a real MPI program, because samples had split each
between two functions. The simulation has no samples. What is still false is mostly a small group of
ranks that lags and finishes alone.

We expected the rule that a rank's holdups must be far longer than its own neighbouring ones to keep
heavy ranks out. It bought 2 statements, and hid half of the stalls that were found without it.

## Result

On 1,000 fresh runs, seeds 100,001 on, against the release:

| Runs with | Release | Now |
|---|---|---|
| A spell that does not fall back | 79 | 6 |
| A stall in ticks that was none | 39 | 9 |
| No rise | 26 | 6 |
| Moving load as a stall | 9 | 2 |
| An estimate off by over a quarter | 6 | 1 |
| Brief stalls listed, of 2,128 | 1,955 | 1,949 |
| Stalls in ticks listed, of 220 | 13 | 130 |

Of the brief ones that are missed, those that we looked at recur every few steps, and so are the rank's rhythm.
