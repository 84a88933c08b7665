# More work, or slower for each unit

## The problem

A host whose ranks had more cells was called a slow host, and a slow host that a balancer had relieved was not seen at all. Times alone cannot tell these apart. [Counts](../docs/counts.md) can,
but a program does not say which count drives which region, and some counts drive none.

## The fit

A region's time on a rank is a fixed part, plus a cost for each unit of each count. Each rank gives a point for each of up to eight eras.

| Choice | Why |
|---|---|
| Least absolute misses | Slow ranks are the outliers that we look for. Least squares would bend towards them |
| Counts join one by one, and only on evidence | With 16 counts, one would fit by chance |
| Ranks with far fewer units have no say | Where the others are even, a slow host with 0.6 times the cells says that cells cost nothing, and a heavy host says that they cost all. The two would tie |
| Bytes explain no work | A rank with more cells also sends more |
| A host is slow only against the fitted line | Against a plain time for each cell, fixed costs would make every light host slow |

Only this design was built. The reasons in that table were not measured.

## What went wrong

These are the oracle's 100 runs with counts from seed 1, with 242 causes.

| Draft | Right nature | Runs that blame sound hardware |
|---|---|---|
| One nature for each finding, by its mean | 192 | 1 |
| Nearly every rank must agree, and `slower` needs that it has no more of any count | 184 | 0 |
| **A finding of both natures is divided** | 209 | 0 |

The one false blame was a single rank with 1.5 times the cells for part of the run. That was too little evidence for a cost, so another, even count was taken for its work.
The first draft also called five findings more work that joined a heavy halo with a bad link.

The parts of a divided finding have no saving of their own. Pricing them would need the search for causes to see the counts.

A wait holds both the transfer and the waiting for others, so no time for each byte is given. Ranks beside a bad link wait as long as those on it. So a wait is `slower` only on exactly one whole host.

## What is left

Most causes without a nature are bad links and heavy halos that the report has no finding for, or whose finding takes in their neighbours.
A ratio of counts can be 6% off beside a rank with several times as many, because counts are stored to 2% of the largest.
