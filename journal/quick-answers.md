# Keep the answers as quick as release 1.1

## The problem

On twelve hours of 32,768 ranks, `report` took 6.35 processor seconds against the release's 5.16. Over half of either is decoding: all summaries, and the tiles of seven blocks.

## What each change gained

These are milliseconds of one core in that report, from one profile before and one after on a busy machine.

| Change | Before | After |
|---|---|---|
| Stalls are joined, upheld and sorted region by region, on their values and not through pointers | 746 | 353 |
| A set's background comes from 4,096 ranks, not from all | 208 | 59 |
| Sums and products of a field run in eight lanes | 203 | 108 |
| The table of stalls stops testing episodes when it is full | 45, on one thread | Under 15 |
| A region that is too long to have been run in turns is not summed moment by moment | 142, on one thread | Under 15 |

The tables are also made beside the explanation, which leaves workers idle, and no longer beside the decoding, which does not. That was not measured by itself.
Python's `stragglers` took 3.2 s through JSON on eight idle cores, where the release's records took 1.2, so it has records again.

## What failed

- **Huge pages for the sample.** Touching 200 MB took 12 ms in place of 150, but 700 where a virtual machine had given those pages back. The report's system time rose from 0.58 to 0.92 s.
- **Equal processor time was not equal wall time.** With the first three changes, eight idle cores took 1.22 s against 0.90. The last two were found on the one thread that the others wait for.
- **Deleting rules of the fit.** We turned 21 off in turn, on 600 runs of the first generator with 608 causes. Only three mattered, by 3 to 7 causes: clipping, a structure in a list, and a lasting level first.
  Six of the others went together at no cost on 600 new runs, but four unit tests then failed. The generator seldom makes their cases, so all stay.

Small traces that are decoded whole still take longer than in the release, up to three times, since the report now also fits their coupling and prices remedies.

## Sides and swells in unequal windows

A stall's side was the median of eight windows, so in wide ones it missed a load that was already climbing (seed 500304). A side now ends at eight steps, with three windows at least.
The swell is taken over stretches of three steps, whatever the windows' widths.

These are the 499 runs in widened windows among seeds 500,001 to 502,000, which were studied while choosing.

| Rule | Runs with a false stall | Brief ones listed, of 950 | Long ones, of 84 |
|---|---|---|---|
| Before | 3 | 881 | 67 |
| Sides of two windows at least | 2 | 880 | 67 |
| **Of three** | 2 | 885 | 67 |
| The higher of the two sides' swells, with the old sides | 3 | 879 | 67 |

The two that remain (501521 and 501721) are single steps that rose by less than is told.
