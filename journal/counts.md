# Counts

## The problem

On AMReX every rank took 185 to 196 ns a cell, and some had more cells. The report likened that to noise, because a trace had only times. A number of cells that was passed
through `laggard_add` was taken for time, and spoilt the account. The aim was to store such numbers with every promise of times, for at most 5% of the trace if they change only at regrids.

## What a count means

Cells are a level, which holds until the next regrid. Bytes are a flow, which is zero unless something is sent. These options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| One call, which adds | A program that states its cells only at regrids would get zeros between them |
| One call, whose total repeats in steps that lack it | A flow would repeat too. Cells that are stated at set-up and again in the first regrid would count twice |
| A level is stored as a level: the last or the mean of a window | Seven places add up rows: summed steps, pieces, ticks, longer ticks in a leaf, segments, widened windows and readers. Each would need a second rule, and a time divided by a level is no cost of one unit in a tick |
| **Two calls, and only sums after them** | Chosen. The recorder adds a level once at each step's end. Nothing after it knows the two kinds apart, and time over count is the cost of a unit over any whole steps |

The price is that a level means nothing in a program without steps. The recorder says so at the finish. In ticks that are shorter than a step, it also comes in lumps.

Trying the calls as a user would showed two wrong guesses. A level that was set before set-up was dropped in silence, like any other early call, so a fixed mesh had no cells for ever. And the step that the finish makes of a final output counted the cells once more.

## The way to the leaf

A count is a third kind of entry in a process's table of regions. So the ring, the cutter, slabs, spare streams, segments and salvage needed no new code. The leaf sets counts apart in its census, and
tails skip them. Two things were less obvious, and both were found by reading.

- A program with any entry of its own was no longer sampled. So a count must not pass for a region there.
- `laggard_add` books the time since the last call. In a sampled program that time is named only by the next MPI call, so a count books none unless its tick has ended.

A level lies in the ring's file for the rest of the run, so one stray write would have falsified every later step. It is kept with its inverse, and makes gaps until it is set again.

## The codec

`experiments/count-codecs` codes the cells of `tidewater` at 32,768 ranks for 320 steps, with a regrid every 20. The whole trace has 6,176 bytes a step, so 5% is 309. Coding its times took 3.36 s.

| Way | Bytes a step | Processor time |
|---|---|---|
| As one more region, in the codec of times | 700 | 0.33 s |
| A line only where it changes, predicted from the line before and from its neighbours | 549 | 0.24 s |
| **The same, and from the tile's decoded times** | 152 | 0.59 s |

An estimate of the entropy had shown beforehand that no coder of the cells alone could fit: each regrid moves each rank by more than its tolerance. But the trace has paid for that
news already, in the times. The writer chooses up to eight regions by least squares, and keeps each only if it saves more than its 20 bits. A leaf must then decode its own tile, which is the extra time.
It first tries the true times, and decodes nothing if those do not help. The other price is that damage to a tile's times takes its counts too.

To predict the times from the counts instead might save more. It was not tried, since it would change the codec of times.

Through the whole tree, 640 steps took 4,048,496 bytes with cells and 3,952,876 without, which is 2.4% more. Exact sums and lists are repeated with one bit while they stay the same.

## Over budget

A count's bound never gives way, and the ladder has no term for it: its measured scale absorbs the bytes. I expected that to waste the budget where counts are most of a block. It did not waste much.
Four counts of pure noise beside ten regions, at 1,024 ranks and 640 steps, take 5.2 bits a value and three quarters of the trace. No budget made a gap.

| Budget | Without counts: bytes, windows | With them |
|---|---|---|
| 1 GB | 567,147, 640 | 2,266,369, 640 |
| 1 MB | 567,135, 640 | 815,624, 104 |
| 150 kB | 132,346, 193 | 134,083, 51 |
| 50 kB | 44,239, 70 | 43,544, 15 |
| 20 kB | 17,647, 13 | 15,123, 5 |

## Checking

In the simulation a rank counts a multiple of one region's added time, at the same moments, partly as a level. The checker knows that region exactly in every step and tick, so it needed no second account of the cuts.
