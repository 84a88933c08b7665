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

## Causes that no finding names

A nature hung on a finding, and a cause behind a larger one saves nothing and has none. In 200 runs, a quarter of them with measured noise, 404 of 484 causes had the right nature. Most of the rest had no finding.

The counts show such ranks without any timing. One search now looks for the few ranks or hosts that stay far above the others: in a count, in their time over the model's, or in slow transfers.
It replaced both the dividing of findings and the search for relieved hosts. An outlier needs three times the excess of the next, since lingering noise lifts many ranks by degrees. More units must be able to
take 3% of a step, or the inner ranks of any small grid would be a finding. That gave 447 of 484 on the same runs.

## A ratio beside a far heavier rank

Counts are stored to 2% of the largest, so beside a rank with three times the cells, 0.54 read as 0.60. A tighter bound would cost bytes in every such trace, and still fail beside a heavier rank.
So the peers' number is corrected by the exact sum, and a ratio whose own bound is over 5% is given as a range. A rank is `slower` only if it is so with as many units as its bound allows.

## What no rule can tell

Let one host have fewer cells and the same time, while all others are even. Either the host is slow and a balancer made up for it, or cells cost nothing. The report blames nobody then.

## Links that hold nobody up

A bad link behind a heavier rank delays nobody, so the search for links left it out. For natures it now keeps them. These are the same 200 runs, with 68 bad links.

| A link is blamed | Links with their nature | Runs that blame a sound link |
|---|---|---|
| Only if a model of the waits needs it | 35 | 1 |
| Also if it is hidden, and delays its host by over an eighth of a step | 48 | 1 |
| Only if it shows without a model, at any delay | 56 | 4 |
| The same, unless the host mostly leaves just as another rank comes | 51 | 3 |
| **Only if it shows without a model, and delays by over a tenth of a step** | 46 | 0 |

All four false links were hosts that waited for a slow neighbour. The third row meets the aim of 95% for all natures, with 462 of 484. We took the last, with 452, since silence is no wrong answer.
