# List a stall only where the values surely show it

## The problem

[The second generator](second-generator.md) found a false stall in 17 of 1,500 runs, and in 40 of 600 where
no values were searched, as in most of a large trace. Under the gigabyte, many small stalls and some large ones that the full trace lists were lost,
although the writer sees exact values before any budget applies.

## The kinds of false stall

| Kind | Cause | Change |
|---|---|---|
| A rank that lags and catches up, in ticks | It was busy from 80% of a tick | It must work through the tick without any wait. A rank that only lags still ends steps, and ticks are exact to the nanosecond |
| A rank that is late for a long piece of work, in ticks | All do that work, and this one did it while the others waited | In a region whose stretches are long for all, it must take twice as long as they do |
| Start-up in real programs | Nothing is usual yet | The first eight ticks hold no stall |
| No rise at all | The writer measured against what all ranks did, and they had fallen | The usual time is at least what the rank itself took beside it |
| Load in a region that skips steps | A long rise was cut into single steps, and each was brief enough to need no proof | Each part is held against both of its own sides, and must be severe |
| A long spell that the writer saw only in part | It ended at a block's edge | It must top the region's slowest time on both sides, by the steps' own lists |
| A long spell in widened windows | It began in the window before | That window is a part of it, if it holds more than two steps' excess |

The oracle was not changed.

The stalls in `main` on two healthy programs were real: on a loaded machine one rank stood still for 160 and 200 ms while the other waited.
The first was in the first ticks, and now counts as start-up. The second has no such excuse.

## Why the budget mattered

1. The writer spent its room on stalls that the decoded values would hide, and judged that by the block's bounds. So each rung kept other stalls.
2. A block whose work was summed chose again, with a fifth of the room.
3. The reader raised a stored stall's usual time to the decoded values beside it. With loose bounds, that refused true ones.

Now the choice is made once, by fixed bounds, and a stored stall stands unless the values refute it even at their bounds. Where no values are searched, the
list is the same on every rung that keeps the steps' lists.

That left the writer's own misses, which the search of a full trace makes up for and that of a tight one cannot. These are stored stalls only, of 150 planted of each size at 8,192 ranks:

| Change, on top of those above it | MITgcm in step, small | LAMMPS stretched, large | LAMMPS in step, large |
|---|---|---|---|
| Before: at full detail; over budget | 83; 101 | 33; 50 | 75; 75 |
| One order for the room, in which a crowd's nth rank counts 1/n² | 106 | 63 | 89 |
| One step that takes a fifth of the work is severe from 1.8 times | | 65 | 102 |
| No handicap for ranks with many jumps | 114 | 89 | 107 |

The handicap was meant for spiky ranks, and the search for lone spikes had long done its job. Examining four times as many jumps gave 80 and 91 for 63 and 89, and costs time, so it stays as it is.

Room for lone stalls goes first to those that the default bounds hide, and then to those that the 2% bound alone hides. With only the second test, `bench/planted_stalls.py` listed
275 of 300 on AMReX for 299. With neither, it listed 93 on the kernels for 296.

### What no room can hold

These are 32,768 ranks and 128 steps on the pace of 1 GB, with the planting of `bench/over_budget.py` and seed 11. Each cell has those still listed, of those that the full trace lists.

| Set | Large | Small | Stored, of 150 large |
|---|---|---|---|
| MITgcm stretched | 150 of 150 | 88 of 90 | 143 |
| MITgcm in step | 150 of 150 | 118 of 124 | 149 |
| AMReX stretched | 150 of 150 | 15 of 24 | 139 |
| AMReX in step | 150 of 150 | 48 of 80 | 149 |
| LAMMPS stretched | 60 of 67 | 42 of 46 | 34 |
| LAMMPS in step | 99 of 102 | 55 of 59 | 99 |

[Later figures](small-stalls.md) have a control. The aim of 98% is met only for the large ones of MITgcm and AMReX. Of all that the full trace lists, planted or not, 2 to 78% is kept.

The small stalls that are planted are no different from the real ones around them. At 8,192 ranks the full AMReX trace listed 130,000 single steps of at least 2.3 times with an excess over a thousandth of
the work. That is 4,000 a step at 32,768 ranks, whose places alone take 10 bits each: 5 kB of the 23 kB that a step may have, and 20 kB with their times. Thirty times the room cost 2.5 kB a step at 8,192 ranks, and
kept 71 of 100. The room stays at 64 a step, which also bounds what a reader of twelve hours must hold.

We could have made the share that is kept look better by listing less at full detail. One rule did that by accident: asking the errors to be under half of the rise
cut AMReX's small stalls at full detail from 93 to 74. It prevented no false statement, so it went.

## What each rule buys

Each was taken out in turn. By steps, these are those of 1,000 seeds that run by steps, on a draft with 1 false run. It listed 1,806 of 1,908 brief stalls and all 50 long ones.

| Without | Runs with a false statement | Other loss | Kept? |
|---|---|---|---|
| The writer's long spells must top the slowest time | 30 | | Yes |
| Proof against the error bounds | 10 | | Yes |
| The usual time from the decoded sides | 9 | | Yes |
| The swell | 7 | | Yes |
| The windows at a spell's ends | 4 | | Yes |
| A limit on the spell's own error | 2 | | Yes |
| More proof in widened windows | 2 | | Yes |
| Refuting the writer | 2 | | Yes |
| Gentle edges allowed in widened windows | 0 | 10 of 21 long ones there | Yes |
| A brief stall on top of a long rise | 1 | 2 brief ones | Yes |
| The lists beyond a block's edge | 1 | The test of new load needs it where no values are searched | Yes |
| One account for regions that stalled together; a crowd must beat chance | 1 | The oracle does not see repeats or crowds | Yes |
| Errors under half of the rise | 1 | | Deleted |
| A higher quantile beside long spells | 1 | | Deleted |
| A rule of its own for the longer of two accounts | 1 | | Deleted |

In ticks, these are drafts on 1,500 seeds with 215 stalls, or on 7,000 with 1,163.

| Without | Runs with a false statement | Stalls listed | Kept? |
|---|---|---|---|
| Regions that seldom take a tick | 0 of 1,500 | 44 for 87 | Yes |
| The others run out of work | 0 of 1,500 | 75 for 87 | Yes |
| The region's share of busy ticks | 2 of 1,500 | 99 for 87 | Yes |
| What all do is no stall | 6 of 7,000 | 621 for 592 | Yes |
| The rank's habit | 1 of 7,000 | 753 for 592 | Yes, and eased to list 667 |
| Brief holdups of the others | 3 for 5 of 1,500 | 134 for 134 | Deleted: it did harm |
| The rank's share of the region's busy time | 5 for 5 | 150 for 134 | Deleted |
| The median beside a heavy rank | 5 for 5 | 139 for 134 | Deleted |
| Most of the excess in one region | 0 for 0 | 87 for 87 | Deleted |

The writer's other rules, and those of `diff`, were not taken out.

## Time

On twelve hours, the reader spent a third of its time decoding five blocks, for leads of 100 ms in small regions. A lead must now be half again the usual slowest time, and a quarter of a step's work.

In one run each on two busy cores, it then took 2.7 processor seconds, against 4.6 before and 3.4 in release 1.1. That trace now has no lead, and lists 0.2% fewer episodes.

## Result

On 1,000 fresh runs, seeds 500,001 on, 2 had a false stall, and `diff` made no false statement. It listed 93% of the brief stalls, 64 of 91 long ones and 78 of 156 in ticks.
The long ones that were missed were sawteeth and changes of load, which the earlier reader missed too.

Both false runs had moving load in widened windows, which allowing gentle edges had let in. The swell was taken over three windows, and so missed a load that stays for two. Taking it over one mended the first. In the second the budget
had made windows of unequal widths, which [a later entry](quick-answers.md) mends. Of 3,000 more seeds, of which only those with a budget or widened windows were run, 4 had a false stall. Three were long spells whose edges lay among windows.
