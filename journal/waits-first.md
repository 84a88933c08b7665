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
