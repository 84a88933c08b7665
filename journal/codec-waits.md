# Predicting waits from work

**Problem.** The design study put two thirds of the bytes in the wait regions. Our first real coder
agreed: of 11,800 bytes a step on `tidewater`, 7,600 were the five waits' offsets and corrections. A
wait has a few percent of the time, but it carries the noise of a whole phase, twice: its own rank's
and the slowest neighbour's.

Figures in the codec's journal files are bytes a step without the lists, from `build/codec_bench`.
The five patterns have 32,768 ranks, `p4est` is the measured set of kernel times, and the last three
are [our own workloads](../experiments/workloads/README.md). The alternatives are
[patches](../experiments/codec_variants/README.md), run with the constants tuned for the winner.

| | tidewater | quiet | knapsack | hotspots | noisy | p4est | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| Waits as ordinary regions | 10,439 | 2,090 | 19,109 | 1,277 | 40,906 | 1,709 | 4,802 | 1,659 | 1,126 |
| Predicted from the clocks | 7,215 | 1,196 | 12,944 | 854 | 31,221 | 1,709 | 4,802 | 1,659 | 1,121 |
| **And the clocks refined** | **5,904** | **1,094** | **10,182** | **812** | **27,853** | 1,709 | 4,802 | 1,659 | **880** |

## The model

A wait ends when the last partner arrives. The decoder adds up each rank's decoded regions into a
clock, and takes the latest clock among its partners. That is not linear, so no basis across regions
could find it.

Nothing is assumed. For each wait, on three windows, the encoder tries everyone, teams of every size
that divides the run, and neighbours at every distance up to 512, greedily. Distances are scored by
correlation, which works before the phase's regions are known. It then tries each cut of the region
list, and least squares if none fits. Least squares saved 18% on a `tidewater` whose phases we had
interleaved.

**Refining the clocks.** A late rank's noise reaches its four neighbours' waits, then a dozen ranks'
next waits, then some tens in the allreduce. Coding that noise once, for that rank, is cheaper than
correcting them all. The encoder traces who waited for whom backwards through the phases to price each
clock, and counts the corrections that a refinement would save in the wait at hand. With refinements
the factors can be coarser too: retuning for that and for the offsets took 7,700 to 6,400.

## What went wrong

- **A poor model is worse than none.** We first kept any phase that explained 45% of its wait.
  `graph` has irregular neighbours, and went from 4,900 to 5,700; `particles` had its barriers fitted
  as neighbours, and doubled on two tiles. The wavelet across ranks serves such waits better. A phase
  must now leave under 40% of the spread, and under 20% after a wait that failed. Teams were added
  for `particles`.
- **We priced errors too low.** We took the cost of an error from the entropy of a Gaussian with
  rounding noise added. Near the bound it is over twice that, because the few values that cross cost
  five bits each. By the first estimate refining a clock could never pay. Once clocks were refined, the
  best price for the factors fell by half again.
- **A wait's correction says little about the clock after it.** Adding it in full costs 9% on `tidewater`.
  A small error is as likely to lie in the clock before, where it cancels.
- **Raising predicted waits to 0.9 tolerances** saved 0.4% on `tidewater` and 5% on `hotspots`, since
  no wait is negative. We left it out: the rank that does not wait is the one that users look for.

## Limits

With a third dimension 1,024 ranks away, or with one-sided neighbours, no phase fitted, and the size was that of
the first row's design. Version 2 [finds any partners, and replaces the refinements](codec-partners.md).
