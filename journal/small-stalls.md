# Which small stalls the gigabyte loses

**Problem.** Under 1 GB, 98% of the stalls that a full trace lists should still be listed. The large ones all are, but only 66 to 98% of the small ones.

All figures are for 32,768 ranks and 128 steps, on the pace of 1 GB in twelve hours. `bench/over_budget.py` plants 150 stalls of each size for a seed. A small one triples
any region that takes a thousandth of the work, which can be 0.2 ms in a step of 0.9 s.

## Why they go

We looked at each lost one. None is lost through the lists or the 2% bound. They lie in small regions, where 2% of the step's maximum is often tens of times the value, so
only the region's own bound can show them. Their ranks usually take a sixth to a third of the region's maximum. A bound of 10% of that maximum barely proves the stall, and one of 15% or 25% does not.

Many are clean spikes that the writer finds, but has no room for. At this size 3,648 of a block's 4,096 places go to the worst stalls, and AMReX in step has 270,000 natural ones in a block.

The rest lie so near the threshold that full traces disagree too. As a control we wrote a second full trace with a region bound of 9% for 10%. Over seeds 7 to 9, of the small stalls that the first lists:

| Change | MITgcm stretched | MITgcm in step | AMReX stretched | AMReX in step |
|---|---|---|---|---|
| The full trace lists | 283 | 364 | 63 | 257 |
| **Control: another full trace** | 276 | 360 | 56 | 245 |
| The gigabyte | 265 | 347 | 49 | 179 |
| Waits summed before any work region passes 25% | 268 | 346 | 47 | 182 |
| That, with no stage at 25% once they are summed | 268 | 348 | 50 | 181 |
| That, with 4,096 jumps examined in a tile; the rows below start from this | 275 | 339 | 48 | 180 |
| A region's size does not count; counts in full | 276; 280 | 339; 340 | 50; 48 | 184; 178 |
| 24 places a step for the worst, and the rest for lone spikes | 274 | 341 | 51 | 180 |
| No search for lone spikes | 240 | 295 | 49 | 118 |
| Room for 18,000 stalls in a block | 274 | 345 | 54 | 185 |
| Room for 100,000 | 276 | 346 | 57 | 194 |

The control itself reaches 98% only on MITgcm in step. Differences of under ten are noise: the traces took 20.0 to 23.1 kB a step from one replay to the next, where the pace is 20.8, since a block that is known to be the last may spend the reserve.

We expected the order of the ladder to be at fault, since AMReX keeps single steps of waits while its work loses its bounds. But summing the waits paid for the full bounds of just three more regions, and it costs
the windows of one step. So the order stays.

## More room would list more, and was not built

A stored stall takes about 4 bytes, and is a far cheaper proof than a tight bound on all values. With room for 100,000, the gigabyte listed 203 of the 450 small stalls of AMReX stretched, where today's full trace lists 63. It listed 342 for 283 on MITgcm
stretched. But it stores other stalls than the values show, so the share that is kept hardly moves. A reader of twelve hours would also have to hold up to 68 million stalls, against 2.8 million.

Entropy does not forbid 98% on AMReX in step. Its full trace lists 4,200 stalls a step. At perhaps 14 bits for a place, a region and two rough times, they would take 7 kB of the 21. But that needs a new
decoder, and the reader's whole search on the ranks' cores. In today's form they take 17 kB, and the bounds that show them take 113 kB.

## A third program

OpenFOAM's `icoFoam` ran a cavity of 410,000 cells on 320 ranks, which shared two cores. [Its work is measured, and its waits are worked out](../experiments/real-timings/own_cores.cc) from that and the messages.
It has 17 regions of each kind. We scored it once before any change, with seed 7, and set no constant by it.

| | GB at full detail | Worst work | Large | Small | Savings moved by |
|---|---|---|---|---|---|
| Stretched | 2.5 | 2.00% | 150 of 150 | 137 of 139 | 1.7% |
| In step | 5.2 | 2.00% | 150 of 150 | 143 of 145 | 0.0% |

## The result

These are seeds 21 to 23, which were not used before, and seed 21 alone for OpenFOAM. There was no gap, each step's work was within 2%, and all large stalls were kept.

| Set | GB at full detail | Windows | Small stalls | Of all that the full trace lists | A saving moved by up to |
|---|---|---|---|---|---|
| MITgcm stretched | 1.6 | 16 or 17 | 278 of 295 | 68 to 76% | 3.1, 5.1, 25% |
| MITgcm in step | 2.8 | 16 | 367 of 383 | 6 to 7% | 4.7, 1.2, 12% |
| AMReX stretched | 1.7 | 128 | 72 of 94 | 62 to 69% | 0.2, 1.9, 5.3% |
| AMReX in step | 4.9 | 128 | 178 of 268 | 2% | 46, 27, 29% |
| OpenFOAM stretched | 2.5 | 128 | 132 of 137 | 61% | 0.9% |
| OpenFOAM in step | 5.2 | 128 | 144 of 147 | 16% | 0.3% |

Every cause that the full trace showed was found again. In three of the five pairs whose savings moved by over 10%, the full trace's own report missed a planted cause.
