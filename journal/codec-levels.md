# Levels that decode alone

**Problem.** The viewer's whole-run picture should show every rank. Format 1 offers a mean for each 64
ranks in total work, and for each tile in a region. Anything finer meant decoding all 56 billion values
of the twelve hours, about three processor-minutes. The factors at the start of a tile's section already
hold most of each rank's level, but the loadings that turn them into regions lay scattered between the
regions' corrections, in one adaptive stream.

## Options

| | Cost in size | Bound on a level |
|---|---|---|
| A section of its own, with each rank's total work and wait | Not built. At three bits each that is 380 bytes a step at 32,768 ranks: 5% of `tidewater` and 16% of `quiet`, with no regions | Yes |
| Factors and loadings first | None | None: a few slow ranks in one region are not worth a factor, and would be missing |
| The same, and all offsets | Not built. The offsets' odds lean on the corrections of earlier regions, and they are dense | None |
| **Factors and loadings first, then corrections to the levels** | Below | Yes |

Bytes a step without the lists, at 8,192 ranks or the measured size. A step is given in sums of the
windows' tolerances, for ordinary regions and for waits that are predicted from clocks.

| Steps | tidewater | quiet | knapsack | hotspots | noisy | mitgcm357 | amrex357 |
|---|---|---|---|---|---|---|---|
| No levels | 1,738.6 | 302.7 | 3,039.2 | 190.9 | 7,916.4 | 735.2 | 1,043.0 |
| 1 and 4 | 1,764.6 | 352.3 | 3,059.9 | 199.5 | 7,935.7 | 742.0 | 1,045.6 |
| 2 and 4 | 1,748.3 | 317.5 | 3,047.7 | 198.1 | 7,924.2 | 737.7 | 1,043.3 |
| 2 and 8 | 1,744.5 | 313.3 | 3,043.6 | 195.6 | 7,921.1 | 737.7 | 1,043.3 |
| 2, and no bound for those waits | 1,741.3 | 309.6 | 3,041.8 | 192.6 | 7,918.8 | 737.7 | 1,043.3 |

We chose 2 and 6. A step of 2 gives a level the same bound as the mean of the decoded values. `quiet`
pays most, because it has one or two eras in a block: its offsets then say nearly the same again.
Feeding the level corrections into the predictions would win that back, but would make a reader of
values compute the levels too.

Levels take about 1 ms for a tile of 1,024 ranks, against 12 for its values, on a busy machine.

## A wrong guess

The levels were meant for the report as well. They are twelve times cheaper, and that is not enough:
21,600 tiles are still 20 processor-seconds, over the report's whole allowance. And pricing a cause
needs the noise of single steps, which a level has averaged away.

## Keeping version 1 apart

A copy of the decoder for each version would have doubled some 900 lines that differ only in their order.
Instead the stages of version 1 are frozen in a folder of their own and ask a `Choices` object for what a
writer wants, so they no longer include any encoder. Version 2 calls them in another order. The
decoder printed in the format's page, written from the old prose and run on a golden block, holds them
to their behaviour beside the checksums.
