# One finder for stalls, in the writer and the reader

## The problem

Only the leaves looked for stalls, and a leaf sees one tile of one block. A 48-step spell passed its
24-step limit. A stall on a whole tile looked like the code's rhythm. With 128 ranks stalled for ten
steps the block's cap cut each rank's spell at random, and half of the time was printed as exact. Old
traces could gain nothing from a better leaf. [stall-index.md](stall-index.md) has the first design.

## Options

| Option | Result |
|---|---|
| Only the reader, on decoded values | Not built. It cannot decode 57 billion values, or see inside a widened window |
| Store spells as ranges of ranks and steps | Not built. It mends the cap, but not whole tiles, short blocks or format 1 |
| **One finder, run on exact values by the writer and on decoded ones by the reader** | Chosen. The reader joins the two, and keeps a decoded spell only if the error bounds cannot explain it |

Of 300 threefold stalls planted in each measured set, at twice the rank's ten neighbouring steps
(`bench/planted_stalls.py --locally`), these were listed:

| | amrex357 | mitgcm357 | p4est_kernels | p4est_ocean16 | lammps16 |
|---|---|---|---|---|---|
| Before | 79 | 164 | 11 | 289 | 299 |
| The new reader on a format 1 trace | 243 | 278 | 161 | 297 | 299 |
| New writer and reader, before the search was bounded | 243 | 292 | 161 | 300 | 299 |
| With no cap on stored stalls | 291 | 296 | 291 | 300 | 299 |
| Bytes a step with the cap, and without | 2,804 / 5,449 | 1,791 / 1,929 | 2,287 / 10,457 | 828 / 838 | 223 / 223 |

The aim was 99%, and the three large sets missed it. They hold hundreds of real spikes a step, many of
10 to 1,000 times, and a threefold stall lies inside the error bound that those set. We kept the cap,
because without it two of the traces grow 1.9 and 4.6 times.

## Lone stalls

A stall that is 1.5 times its rank's largest other value stands out from that rank's own noise, yet
only 167 of 300 were listed on the kernels, 274 on amrex357 and 287 on mitgcm357. Three limits each
lost them, so lifting any one alone bought nearly nothing:

| Limit | Change |
|---|---|
| Only the largest jumps are examined, and only those beyond their step's scatter | One more vector pass keeps each rank's two highest levels. A top that towers over the second is examined whatever its size |
| The room went to long spells, and to giant spikes that decoding shows anyway | Lone stalls of up to three steps have room of their own, unless the error bounds prove them |
| "Lone" was first judged by the stalls that had been found | Most of a spiky rank's others are never examined. It is now judged by the values |

That lists 96 to 99% on those three, for 2 to 3% more bytes on the two spikiest. Asking a lone stall
to be 1.4 rather than 1.47 times the rest listed about three more of 300, and put the kernels over 3%.

Two faults lost most of the rest. The search by jumps often found the same spike first, judged it mild because its peers had risen too, and so
kept the lone search from it. And a spike in a step that is long for all had no like steps near it. It is now held against like steps anywhere in the
block, or else against its peers. LAMMPS's 83% was mostly the benchmark's doing: it tripled ten of 16 ranks in one step. It now plants on a
quarter at most. Storing more of the stalls that decoding nearly proves made things worse, 85% against 98% on the kernels, because the room is full.

## What we got wrong

- We expected more room to buy recall. Three times as much bought none, and 16 times bought 22 of 300
  on amrex357 and none on the kernels. Preferring ranks with a single stall bought none either.
  Spending the room on stalls that decoding hides did help: 280 to 294 on mitgcm357.
- The first version examined every outlying jump, and summarised 3 million values a second on uniform
  noise and 13 on amrex357. Examining one jump for every 256 values gives 31 to 41 and 43 to 58, and
  costs mitgcm357 up to 13 of 300. Letting noisy regions borrow from quiet ones was slower and no better.
- What all ranks share was summed from one step to the next. Across microsecond steps that sum
  wandered, and invented 94 stalls in 120 steps. A step is now measured against the last of its length.
- Idle ranks counted as spared by a slowdown, which made LAMMPS's neighbour-list rhythm a stall.
- A fast front passed for long mild spells: 112 above 70 ms in one run. Judging an edge against the whole
  slope left about two a run.
- In decoded values the scatter is tiny, so ordinary steps looked like regrids and hid a 1.8x spell. A
  regrid now excuses only jumps of the size that it caused elsewhere.

## Periodic stalls

The old rule took anything of five times the usual for output, so a worse stall was hidden where a
milder one was listed. Size now plays no part. Rank 0 and evenly spaced ranks are output, and all else is
listed with its period. A daemon on rank 0 alone is still set aside.

## Ticks

A rank cannot take longer than a tick, so ratios fail: the stalled rank goes from 95% busy to 100%. There
the sign is that the others run out of work, which the exact sums show without decoding.
