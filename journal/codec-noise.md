# A second mode, for real noise

**Problem.** On timings measured on 51 machines the wavelet codec took 0.4 to 0.55 bits a value, and ran
at about 0.7 times SZ3's speed in and 0.4 times out. A profile showed why: its factors explain little there,
and nearly every byte is a correction, coded one range-coder step at a time.

Sizes are bytes a step without the lists, from `build/codec_bench`. `mitgcm357` and `amrex357` are the two
large measured runs, and `p4est` is the solver's kernels.

## Options

The first three were one scalar prototype, which summed code lengths and was not kept. A network was
[built again](../experiments/codec_variants/README.md) on the finished mode.

| | mitgcm357 | amrex357 | |
|---|---|---|---|
| The wavelet mode | 738 | 1,043 | |
| Linear models, refitted by a Newton step at every line | 633 | 956 | |
| And a network of 16 units for the odds, learned on the way | 621 | 939 | 700 more products a value |
| And one of 32 units, on its third pass over the very same data | 599 | 915 | An upper bound on what such a network could give |
| **The linear models, with the last window's later regions as inputs too** | **614** | **964** | As built, with shifts. About 200 products a value |

An earlier prototype with a frozen network had given 603 and 999, and one 500 times slower 510 and 796.
We did not reach those last figures, and see no way to at this speed. A network that had seen the answers
gained 5%. The linear models need no training data, so no weights have to be shipped or held out.

**Tuning and hold-out.** The first weights were read off a fit to `p4est`. Some fifty rates and limits were
set by hand and by coordinate searches that included the two large runs. The last search over 34 of them gained 0.7% and 0.5% there,
so they hardly matter. The first two rows below were recorded after the models were fixed, on six shared cores. The
others had no part in any search.

| | Ranks x regions | Wavelet mode | Now |
|---|---|---|---|
| LAMMPS, traced unmodified | 96 x 22 | 336 | 258 |
| GROMACS, traced unmodified | 64 x 27 | 69.0 | 47.2 |
| The whole p4est solver | 16 x 31 | 27.9 | 15.8 |
| A public trace of ERA | 16 x 3 | 11.0 | 8.2 |
| A public trace of DARMA's load balancer | 32 x 14 | 35.0 | 31.5 |

## What each part is worth

Each row takes one part out, with the stepwise mode forced and before there were shifts. The last two columns are the recorded runs above.

| Without | mitgcm357 | amrex357 | p4est | LAMMPS | GROMACS |
|---|---|---|---|---|---|
| Nothing | 616 | 958 | 1,748 | 258 | 46.9 |
| Cells that follow the prediction | 916 | 1,479 | 2,302 | 261 | 47.9 |
| Other regions' surprises | 704 | 1,058 | 1,793 | 266 | 47.6 |
| Neighbours | 667 | 1,045 | 2,123 | 263 | 48.6 |
| Learning the odds | 674 | 1,012 | 1,879 | 266 | 49.1 |
| The rank's past | 644 | 1,007 | 1,849 | 270 | 48.9 |
| Levels finer than their bound needs | 633 | 971 | 1,745 | 256 | 44.7 |
| Parents for the levels | 625 | 987 | 1,756 | 259 | 47.1 |
| Tenth place in a line's scale | 617 | 966 | 1,771 | 266 | 49.4 |
| The rank's pace over all regions | 617 | 964 | 1,775 | 259 | 46.8 |
| The writer's nudges | 617 | 966 | 1,745 | 256 | 46.8 |
| A region's habit, for far cells | 618 | 958 | 1,748 | 259 | 46.9 |
| Skipping lessons, so slower | 612 | 948 | 1,732 | 255 | 46.1 |

Nudges and habits barely pay here. Nudges stay because they save 4% on noise with a longer tail than the first
weights expect, and habits because they save 2% on MITgcm stretched to tiles of 1,024 ranks.

These gained about 1% or less on the two large runs, and were left out: the neighbours at MITgcm's true distance
of 21, the hosts' true boundaries, the neighbours' surprises in other regions, eight passes instead of four,
surprises in proportion to a rank's load, the listed values' excess over tenth place, and odds that lean on each
other region's misses. A shift for each line, chosen by the writer, cost more than it saved.

## Wrong guesses

- **A stale curvature would do.** A Newton step needs 35 sums and a gradient 7, so we reused the last curvature for
  a few lines. That cost 4 to 11%, because a line's tolerance follows its one largest value and so jumps about.
  Skipping whole lessons costs 1%.
- **One model of the odds for all regions** would learn sooner. It cost 2 to 4%, even with a bias for each region.
- **The compiler would vectorise it**, as it does [the wavelet mode](codec-vectors.md). With lambdas the mode ran at
  40 to 70 M values a second. The loops have dozens of choices, which g++ turned into mask shuffling, and a pass is only
  six vectors long. Written with explicit vectors it ran at over 100. g++ 12 breaks such vectors into scalars if a template is merely
  inlined into an AVX-512 function, so those files are compiled once for each instruction set.
- **What wins on 357 ranks wins on more.** Stretched to 32,768 ranks, the first block took 52,949 and 45,913 bytes a
  step, against the wavelet mode's 48,634 and 44,198. Each copy is at another step there, so runs of ranks are off
  together, and the first pass cannot know. A shift for each 64 ranks made that 41,074 and 37,685. It also saves 1% on
  `p4est`, and costs 0.6% on `amrex357`.
- **Parents for the levels can be picked from the true patterns' products,** which is quicker. Where regions are alike,
  the second parent must undo the first one's rounding, and that cost up to 6%.
- **Any value within its tolerance is as good as another.** Ranks that never entered a region decoded at half a
  tolerance, against a tenth in the wavelet mode. Marking them as absent also took a coupled run from 602 to 521.
  Otherwise the RMS error is 0.44 tolerances, against 0.40 to 0.42.

The signs go through 16 range coders and not rANS. A writer then needs no second pass, no division and no table of
its symbols, and a chance stays a float.

## Speed

In floats the mode was 2.2 to 3.2 times as fast as the wavelet on the two large runs, and still missed 1.2 times SZ3's
decoding. No loop takes over 14% of a decoder's time. Far cells take 10 to 14%, lessons 16%, the odds 9% and the signs 8%.
Surprises in 16-bit integers, with some smaller trims, gave a tenth, and fetching lines ahead about a twentieth. Storing the hints only at lessons gave
nothing. It then [moved to 16-bit integers](codec-speed.md); all figures on this page are from before that.

## Choosing the mode

The stepwise mode takes 1.6 to 8 times the wavelet's bytes on the reference workloads, and running both costs
about three times its own time. We compared cheap counts with the true ratio on some fifty inputs.

| Rule | Failed on |
|---|---|
| The share of values that jump for one window | `noisy`, 1.6 times larger, whose waits follow from its work |
| And more spikes than dips | Real runs with few ranks, whose spikes are in the lists: 30% was left unsaved |
| And few lasting steps in the sampled windows | Skewed noise with a regrid every 20 steps, 1.15 to 1.5 times larger. Noise makes as many steps by chance |
| How much jitter the regions share | It told nothing: the stepwise mode copes with a shared cause |
| **Noise, no phases, and no sudden lasting change in the mean over regions; both modes when in doubt** | Up to 7% on made-up noise |

A tile in doubt encodes about a third slower than the wavelet mode alone. That includes `p4est`, and all noisy
blocks of under 40 windows, where the stepwise mode is between 22% smaller and 10% larger.

## What the wavelet mode's parts are still worth

These figures are from before the shifts, and before [neighbours were learned](codec-waits.md). With the mode chosen
as usual, none of them changes the two large runs. The reference workloads have 4,096 ranks here, and
[the others](../experiments/workloads/README.md) 2,048. "Wide" is stretched AMReX in windows of four steps.

| Without | p4est | Wide | tidewater | quiet | knapsack | noisy | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| Nothing | 1,713 | 2,847 | 994 | 169 | 1,571 | 4,791 | 1,208 | 471 | 227 |
| Factors, though still stored | 1,748 | 2,962 | 2,485 | 879 | 4,964 | 6,607 | 2,941 | 1,240 | 854 |
| The wavelet across ranks | 1,746 | 2,962 | 1,017 | 176 | 1,571 | 4,823 | 1,190 | 650 | 580 |
| Its CDF 9/7 | 1,714 | 2,854 | 995 | 168 | 1,571 | 4,799 | 1,208 | 538 | 227 |
| The learned tree in time | 1,701 | 2,802 | 1,318 | 339 | 2,314 | 5,014 | 1,672 | 474 | 223 |
| Cutting off spikes | 1,748 | 2,818 | 997 | 173 | 1,572 | 4,803 | 1,273 | 473 | 227 |
| Offsets | 1,694 | 2,926 | 1,074 | 291 | 1,688 | 4,964 | 1,334 | 466 | 290 |
| Hints | 1,730 | 2,944 | 1,075 | 171 | 1,701 | 5,032 | 1,243 | 493 | 250 |
| Ticks | 1,713 | 2,847 | 994 | 169 | 1,571 | 4,791 | 1,208 | 553 | 227 |
| Phases | 1,713 | 2,847 | 1,818 | 342 | 2,879 | 7,213 | 1,208 | 471 | 300 |
| Arrivals | 1,713 | 2,847 | 1,247 | 184 | 1,957 | 5,128 | 1,208 | 471 | 287 |

Each saves at least 5% on some model, so all stay. On measured data the stepwise mode caps what any is worth at 4%.
The search for a phase's members by least squares changes none of these columns, since all list their regions in order.
