# Waits give way before work

**Problem.** Twelve hours of measured timings at 32,768 ranks need 1.6 to 5.3 GB at full detail. Under 1 GB the
[ladder](budget-ladder.md) widened every region alike. A single step's work was then off by up to 13% of the step's maximum, and
a rank that lost its core for 48 steps was not listed.

## A better coder would not do

In GB, without the lists, which take 0.1. The [prototypes](../experiments/real-timings/README.md) gave these. *Stretched* lays copies of
357 measured ranks side by side, each at another step; *in step* keeps them at the same one.

| Model | MITgcm | AMReX | Built |
|---|---|---|---|
| Both bounds: stretched; in step | 1.7; 3.0 | 1.6; 5.3 | |
| The bound of 2% alone | 1.4 to 1.5 | 0.43 to 0.55 | |
| That, with a large network that learns during the run | 1.08 | 0.33 | No |
| That, with a perfect vector quantiser | 0.91 | 0.26 | It cannot be |
| **Work at each step within 2%, waits in windows of 8**, with the lists | **0.65** | **0.26** | Yes |

A small network gains 10 to 20% for 37 cycles a value, a trellis 3%, the rows' sums 5% at most, and host-mates nothing. Each would be one
more decoder to keep for ever. But two thirds to three quarters of the bits are in the waits, whose single steps blame nobody.

## How to store it

A saved window must keep every promise, so the window is the wide one. What remained was how its work reaches single steps.

| Option | Why not |
|---|---|
| Single-step windows whose waits are marked as estimates | It breaks the promise of 2% for every saved value |
| Work only by step, and windows as the steps' sums | The steps' tolerances add up to more than the window's, since each step has its own slowest rank. Corrections on top would be a new decoder |
| **Two layers, each a block of its own to the released coder** | The windows' work is stored twice, but no reader of windows, levels or overviews changes |

In the second layer a wait is a line whose tenth place is zero. The codec skips such a line already, and its maximum still sets the step's
tolerance. That trick is all that the format adds.

We overlooked at first that the search for phases reads true values, and so found phases for waits that the layer does not store.

## The order of the rungs

`bench/over_budget.py` plants stalls and three causes in measured noise. These are for MITgcm at 8,192 ranks, where full detail shows 120 small stalls in
step and 113 stretched. Errors are of single steps, over the step's maximum. Each row changes one thing.

| Bytes a step | Ladder | Worst work | RMS of waits | Small stalls |
|---|---|---|---|---|
| 7,000, in step | Release 1.1's | 7.8% | 0.9% | 103 |
| | Waits summed, in as many windows as fit | 2.0% | 1.3% | 112 |
| | **Windows of about 8, and the rest spent on the bounds of work regions** | 2.0% | 1.7% | 117 |
| 12,000, in step | **Regions loosened, in single steps** | 2.0% | 0.7% | 115 |
| | Waits summed before any work is loosened | 2.0% | 1.8% | 119 |
| 5,000, stretched | Release 1.1's | 13% | 1.5% | 47 |
| | That without the steps' shifts | 14% | 3.9% | 47 |
| | Waits summed, without shifts | 2.0% | 6.5% | 109 |
| | **With shifts** | 2.0% | 1.9% | 109 |
| 3,000, in step | **Work summed, with the steps' lists** | 13% | 1.6% | 90 |
| | The lists dropped, for more windows | 31% | 1.5% | 21 |

Loosening stays first. Summing waits at once finds 3% more small stalls, but it moved savings by 6% against 1.5%, and gives up windows of one step.

We had expected the shifts to go, since the new rung keeps the work that they stood in for. They halve the error of waits or better wherever
ranks are out of step, so they stay. Dropping the stage at 25%, loosening waits first, and other powers of a region's size gave 54 to 75 of AMReX's
110 small stalls, against 71. That earned no change. No rung was removed.

Leaves drop stalls that the decoded values will show, and they judged that by bounds which the budget then took away. Judging by the window's bound
alone gave 109 small stalls for 90 where work is summed. Doing so always was a mistake: at full detail, sharp small stalls then pushed out 18 of the 306 largest in a
noisy run. It is now done only over budget, and an eighth of the room goes to the longest stalls whatever their ratio.

## A program that we had not tuned to

LAMMPS ran on 320 ranks: a copper ball hits a slab, with tiled communication and rebalancing. The ranks shared three cores. Work is each rank's own
processor time between MPI calls, so it is real, with the noise of shared caches. The waits are not measured: they were worked out from those times
and the messages, as if each rank had a core. No constant was set by it, but it prompted one rung.

Stretched, it fits with single steps. In step, its work does not fit at 2%. The large network needs 299 bytes a step for the work of the 320 ranks, which is
1.3 GB for 32,768, or 1.24 GB with a perfect vector quantiser. That is an estimate of its entropy, and no proof.

It showed a cliff: just past the last rung with work steps, the worst error jumped from 2% to 22%. So the layer of work steps may have a looser bound of its own, up to three
times the window's, before work is summed. At 8,192 ranks and 7,000 bytes a step the worst error is then 3.25%, and 93 of 98 large stalls are listed, against 74. MITgcm at 3,000 went
from 15% to 3.5%, with as many stalls. Where waits are a small part of the bytes, a second layer does not pay, and this rung is left out.

## Time

A block of MITgcm in step at 32,768 ranks took 2.1 processor seconds in release 1.1, half of it for the summary.

| Change | Gains alone |
|---|---|
| A widened attempt takes its steps' lists and stalls from the first summary | Half of the summary's time |
| [No tile is coded twice](codec-modes.md), and stepwise wins on AMReX | 63% of AMReX's encoding, and about half of MITgcm's |
| A rank's load is judged by its six largest regions, since each value is a cache miss | A fifth of AMReX's summary |
| Noise is priced in vectors, from short runs of ranks | 25 to 40% of its time with four runs of 32. Those missed which steps were unlike, so it takes sixteen of 8 |
| The search for stalls runs in vectors and on levels, and a block is summarised once | Not measured alone |
| The regions share the examining: a jump is passed over if sixteen regions' worth had a higher claim | 15% of AMReX's summary, in one run. With eight, MITgcm lost 2.5% of its small stalls |

These are processor seconds of all leaves' tasks for a block of 32,768 ranks on the pace of 1 GB, lists and stalls included. Each is the median and the range of three alternating runs of 512 steps, on 32 idle AMD EPYC cores.

| Later blocks | Release 1.1 | Now | Ratio | The first block: release 1.1; now |
|---|---|---|---|---|
| MITgcm stretched | 3.5 (3.3 to 4.3) | 1.6 (1.3 to 1.9) | 46% | 7.2; 7.4 |
| MITgcm in step | 3.3 (2.8 to 3.5) | 2.2 (1.5 to 2.2) | 65% | 6.3; 6.8 |
| AMReX stretched | 4.8 (4.2 to 5.0) | 3.8 (3.8 to 3.9) | 80% | 8.6; 10.9 |
| AMReX in step | 5.1 (4.3 to 5.7) | 2.4 (2.0 to 2.5) | 46% | 10.4; 10.4 |

The aim was half, and two sets miss it. No function takes over 6% of what is left on AMReX stretched. Its blocks are often coded twice or three times, since a short trace must spend its room closely. The first block pays for the trials of both modes.
The five reference workloads, at 32,768 ranks, grew by 0.04% at most.

## A smaller ladder

Windows came from dynamic programming on bytes plus loss, for every weight of the two. One table now gives the least loss for each number of windows. Joining them greedily, two at a time, was tried first: it left a window of 12 steps among ones of 4, and a tight trace's worst error rose by half. The table did the same until a wide window's loss counted for more, by the square root of its steps for the fourth root: the price in bytes had been keeping widths even. In nine tight traces of 2,048 ranks, the errors' RMS is then within 15% of what it was, or lower. A rank's level had a price of its own, and is now a part of its first step's. One function prices every rung.
That removed about 130 lines. [The stalls](small-stalls.md) were counted with the greedy windows. With the table, seed 21 kept 99 for 98 on MITgcm stretched, and 127 as before in step. Pricing a level against the mean of all ranks made quiet regions look dear, and cost them their bounds. It is held against a neighbour's.
