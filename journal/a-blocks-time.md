# A block's time at a million ranks

**Problem.** From 32,768 to 1,048,576 ranks, the time from a block's last row until it is saved should at most double. At 3bb600d it
[grew 2.7 times](real-machines.md#where-a-blocks-time-goes), since each of three tasks waited for the slowest of 64 machines.

| Option | Verdict |
|---|---|
| Leaves start on the census and the summary at their own last row | Chosen. They now guess from the second block on, not the fourth |
| In a rest, agents of a large run send once more before the last step | Chosen. The last message has one step, not up to a long beat of them. It costs one exchange a block. We did not measure it alone |
| The root orders those two tasks in advance, and results climb with the progress | Not built. By the table below it would gain 20 ms at most, and a node would have two jobs in flight |
| Encode before the last row | Not possible in this format: every tolerance follows from all ranks' tallies |
| Leaves send their sections straight to the stores | Not built. It is the largest part that is left, and it changes the log's protocol |

## What it gains

`bench/saves_on_hosts.sh` ran both sizes at once, on 143 virtual machines. Each host had one core for 16,384 ranks and their agent, and an aggregator
of four cores. The small size ran three times, and each run had five blocks. These are milliseconds, as the range over the blocks after the first.

| | 32,768 ranks | A million | A million at 3bb600d |
|---|---|---|---|
| Last row to due | 29 to 47 | 98 to 151 | 191 to 305 |
| Census | 4 to 9 | 12 to 71 | 52 to 158 |
| Summary | 10 to 52 | 33 to 37 | 140 to 180 |
| Encoding | 99 to 140 | 157 to 223 | 215 to 473 |
| The mean leaf's part of that | 56 to 75 | 57 to 64 | 62 to 66 |
| Stores | 12 to 18 | 68 to 102 | 82 to 90 |
| Last row to saved: the median, with the first block | 197 to 213 | 480 | 857 |
| The same for the first block | 461 to 496 | 846 | |

Both sizes are faster, but the ratio is 2.4, so **the target is missed**. The 280 ms between them are in three nearly equal parts, and the first two tasks.
The stores take a record of 6 MB, not 0.4. The encoding waits for the slowest machine, and then moves those bytes up two links. And a simulated host spreads
its ranks' steps over its share of the period, so at a million its one core ends 16,384 steps and sends eight tiles at once.

The column for 3bb600d is from other machines, whose calendars were not set. Here they had differed by up to 117 ms, which would have gone straight into the first row.

## Attempts over budget

A block that did not fit was coded three times, at 85 to 100 ms each, because the search aimed to leave at most 4% of the trace so far unspent. Early in a run
that is little. Where ranks are running, the 4% are now of the whole budget, so the first attempt that takes 60% of the room will do. The rest goes to the next block.

## Two figures that had looked worse

**A small run's block took 0.15 s, where 1.1 took 0.08.** That benchmark ends a step every 100 ms, and agents looked every 100 ms. So the wait for the look was
one constant between 0 and 100 ms for a whole run. At seven steps a second, side by side, 1.1 waits 21 to 103 ms and today's code 21 to 89. At ten it is 41 to 57
against 53 to 90. The coding takes as long in both.

**The simulated processes of `slowest_saves.py` once fell 6 s behind.** They take 7 GB for their rings before the first step. That took 8 s when we timed it, the
script allowed 10, and a late start counts as lag. It now allows 42. Two short runs, with 10 and with 42, lagged by 0.1 s, so this is likely and not shown.
