# The viewer judges nothing itself

## Problem

The page made four false claims, and each came from a rule of the viewer's own where another part already had the fact.

| Claim | The viewer's rule | Who has the fact |
|---|---|---|
| 64 stalls on a host that was steadily slow | Ring a block's index, unless the search found no episode at all | The search for stragglers |
| A lag of 670 ms in `flag_cells`, which grew by 234 ms | An episode is its region | The episode's `elsewhere_ns` |
| Another rank first in one step's order | Add up decoded regions | The exact list of total work |
| A finished rank far ahead of 23 peers, of whom 11 had finished too | Count every rank, and divide by those that run | The mask of presence |

## Stalls

A block's index holds candidates. The writer sees one block, so a host that becomes slow in step 16 has the usual time of
the steps before it, and each later step is a stall. In steps 16 to 63 of `simulate --pattern slow-host --ranks 2048
--steps 400 --seed 23`:

| | Rings | On the slow host | Cells of the Stalls picture | On the slow host |
|---|---|---|---|---|
| From the index | 64 | 64 | 543 | 528 |
| From the search | 3 | 0 | 24 | 0 |

`laggard stragglers` lists 24 episodes there. Only the rings had been noticed, but the Stalls picture had the same cause.

| Option | Chosen |
|---|---|
| Keep the candidates that lie in an episode | No. The index is full of the slow host, so it lacks some true stalls, and its usual times are still the writer's. Not built |
| Search the steps in view after each pan | No. It allows itself three seconds of a core. Not built |
| Search once, and keep each rank's part in every episode | Yes |

The search already ran for the list of the 50 worst episodes. It now also hands over its spells, at 48 bytes each and at most
500,000. A picture of values never waits for it, and takes its rings from the last search that has ended. The cost falls on the
Stalls picture, which must wait: asked for first, it took 2.9 s on that trace where it had taken 0.04 s, on a machine with four
times as many busy processes as cores.

## Orders

Total work is decoded as the sum of its regions, so their errors add up to more than lies between the slowest ranks. The order now
takes a listed rank's exact time, and holds every other rank below the list's last. In 100 steps of `simulate --pattern front
--ranks 4096 --steps 700 --seed 24`, the slowest was not first in 3, and the first ten rows were wrong in 93. Both are now 0. Below those
ten, and over several steps, the order stays an estimate, and the caption says so.

## Ranks that ended

Each cell passes through one function, which now asks the mask. That alone would leave two estimates too low, since the stored means
count an absent rank as zero: a rank's level in the block in which it ends, and a mean of neighbours. Both are scaled to those present.

For a rank that ends within the view, naming the right number of peers is not enough: its sum covers fewer steps than theirs, and
it seems far ahead. Scaling its sum up would invent time. So the comparison stops where either side ends, and its heading gives those steps.

## Captions

At 1,024 pixels the keys squeezed the heat map's title away, and a box of two lines cut off the sentence on the budget. Captions
now wrap. But a caption's height sets the heat map's, which sets the size of a cell, which the caption states. So that this cannot go round
for ever, a caption does not shrink again until the window is resized.
