# Fitting causes together

## The problem

The [first search](diagnosis.md) fitted the largest cause, scaled it out of the values for good, and
went on. Reading its wrong answers on 3,600 generated runs showed two kinds:

- **A first fit kept what was another's.** It took a second cause's ranks, steps or regions, and the
  rest came back as a false third. Rules that joined such pieces afterwards filled a page.
- **Noise was one deviation and one correlation.** The measured LAMMPS and p4est timings switch between
  a quick and a slow state for tens of steps. One in seven and one in five runs without a cause got blame,
  while wide, weak sets were missed, because each rank had to stand out alone.

## The design

1. **Terms, and values that never change.** A term is ranks x a course in time x a rise in each region.
   A residual divides by the model as it reads, so any number of models can be tried at once.
2. **Noise at every scale.** A rank's series goes through Haar wavelets, and each scale has its own
   deviation. That one table gives the best weights for a course, their error, and the likelihood of
   any residual. Under lingering noise it trusts a spell's edges more than its middle.
3. **Passing causes first.** Their weights sum to zero, so a lasting cause cannot leak into them.
4. **Rivals are fitted again,** in up to seven orders, and the likeliest model stays, counting what it
   costs to name. That also decides whether overlapping causes add or multiply.
5. **A verdict at the end,** with the other doubtful terms counted as noise.

## Evidence

Both searches on the same 500 runs from seed 300,000, which neither was tuned on. Each pair is named,
and also priced within 20%.

| Noise | First search | This one | Runs blamed without a cause |
|---|---|---|---|
| Made up | 93.9%, 91.3% | 96.5%, 95.9% | 1 to 0 of 125 |
| The same, windows of four steps | 93.0%, 89.1% | 95.9%, 94.5% | 1 to 0 of 125 |
| MITgcm | 88.8%, 83.3% | 94.0%, 89.3% | 1 to 1 of 139 |
| AMReX | 87.2%, 82.1% | 92.8%, 89.1% | 1 to 0 of 139 |
| LAMMPS | 86.0%, 80.9% | 94.5%, 90.7% | 19 to 2 of 139 |
| The p4est solver | 84.3%, 79.9% | 89.9%, 84.2% | 30 to 5 of 139 |

In six of the eight runs that still get blame, giving the named ranks a peer's noise saves 3% or more:
the timings do hold, say, one rank that climbs to 85% over its peers for 60 steps. The other two are a
slow group worth 2.1%, and a slowdown of a run of four ranks, which that check cannot judge.

Seeds 1-400, on which we tuned, gave 98.6% with made-up noise, and the next fresh seeds 94.8%. So we
tuned on those too, and kept a third set for the table. Most of what is left cannot be told from the
values: two causes of one size in one region, and weak causes among four to sixteen noisy ranks.

The price is time on small traces: making and reporting one such run takes three times the
processor time that it did. We also read both reports on 100 traces of real programs in ticks, some with a stopped
rank or a busy loop. The new one has fewer scraps, and names the same large causes.

## Wrong turns

- **The first version blamed as much as the old one.** A fifth of all ranks are always in their slow
  state, and as a list they were significant by hundreds. Jumps look like outliers at short scales, so a
  median ignored them. Counting them, and taking the ranks that *dipped* in the same steps as the measure
  of chance, cut LAMMPS's false findings from 84 in 600 runs to 8 in 400.
- Dropping ranks that follow a course badly parts two causes with nearly the same dates. It also split
  every set whose members differ in noise, until it was held against the noisiest peers.
- Judged by medians, ticks gave a region 150 times its usual time. There we use means, compare models on
  the sum of all regions, and measure what is taken out of each tick.
- A five-second stop put a hole in every lasting cause, and made the stopped rank a group of its own.
  Ticks in which all stand still are now set aside.
- We blamed wrong phases on noise hidden by the codec. The waits did show them: a greedy match stuck, and
  the steps' lengths overruled right matches by swallowing the communication. The best match in the
  regions' own order, and more needed to overrule it, gave 432 of 432 right with one group, from about 93%.

## Real load has no sets

| Trace | Was | Change |
|---|---|---|
| A task runtime, 8 ranks, three of them idle | Two ranks below the mean were blamed | Where work can only be dealt out, lasting causes are one finding, which names those with more than an even share |
| The same, 32 ranks, graded load | Six findings | If what is left still differs by a fifth of the run, smaller lasting causes are slices of it. Three findings |
| Its first eleven steps | Three findings for step 0 | One slow first step, and two true stalls |
| The p4est solver | Seven findings | Two. Stalls in a third of all steps are the peaks of moving load |

## Time and memory

Most of the report's time on twelve hours was not the fit. It followed the stragglers' leads through 500
million values, whose freed levels then stayed in the heap beside the sample. On a million steps it
read each summary twice. The report now lists only stored stalls there, and keeps each step's loads in
single precision. Terms that lie far below the slowest ranks and would save nothing are not fitted,
which took the fit on twelve hours from 3.5 processor seconds to 0.3.

| | Processor seconds | Peak memory |
|---|---|---|
| Twelve hours of 32,768 ranks | 7.0 to 9.6 before, 5.1 to 6.1 after | 960 MB before, 630 after |
| A million steps of 4 ranks and 40 regions | 36 before, 13 after | 1,750 MB before, 870 after |

These were taken on a busy machine. What is left of the second is decoding the lists once.

A later profile of twelve hours gave, in processor seconds, 1.9 to the lists, 2.0 to decoding seven blocks, 1.0 to roles, phases and the fit, and
0.6 to making 275,000 stored stalls into episodes. That last part is mostly serial, so it now runs beside the decoding.

## Too few steps at a million ranks

The report on a real run of 1,048,576 `tidewater` ranks called 1,615 ranks overloaded throughout, where the load moves at
each regrid. Its memory allowed two steps from one block, and it chose one. At 131,072 ranks, one of two runs got the same sentence.

| At least | At a million ranks | At 131,072, two runs |
|---|---|---|
| 2 steps of 1 block | "Overloaded throughout", 34% | Moving load, 17%; "overloaded", 20% |
| 8 steps of 4 blocks | "Noise", 27%, in 2.1 GB | Moving load, 29% and 24% |
| 16 steps of 4 blocks | "Noise", 26%, in 2.8 GB | The same, 27% and 23% |
| Those, with three pairs of neighbouring windows (chosen) | Moving load, 25% | The same, 28% and 22% |

More steps alone did not help, because load was told from noise by comparing whichever chosen steps shared a block, and those lay
further apart than the regrids. The three pairs are now those after which the ten slowest change as much as they usually do in the
whole run, so that no pair straddles a regrid by bad luck.

The mean of so few steps still overstated lasting differences: 7 to 14% of the run, against 4% at 32,768 ranks. Each rank's level was
learned from even planes and tried on odd ones, but both lay in the same blocks, and so under the same deal of the load.

| A sample's lasting differences | Result |
|---|---|
| Halves of even and odd planes | Load that stays through a block counts as lasting |
| Halves of every other block, each shrunk to what the other bears out | None is invented, but a true 27 ms a step read as 16 |
| The same, divided by the share of the variance that the shrinking kept (chosen) | From 16 steps, 6.2, 4.2, 5.4 and 3.5% in four runs of 4,096 ranks, whose 456 steps give 4.8, 4.3, 5.0 and 4.6% |

The run of a million ranks now gets one finding, moving load.

## What the verdict threw away

We sorted the misses under measured noise, expecting poor prices. Most were of two other kinds.

**The right term was found and then disbelieved.** We printed every final term of 2,950 runs of 4 to 24 ranks, with its significance and
whether it was planted. These are the terms of 4.5% of a run or more whose significance lay between 0 and 6, which was the bar for all:

| Its course | Planted | On ranks that had no cause |
|---|---|---|
| Throughout, or a drift throughout | 219 | 19 |
| From some step to the end | 31 | 15 |
| A spell, or a drift over part of the run | 35 | 102 |

Noise that lingers makes spells, and seldom holds to the end. So the bar is now 1, with 3 more for a late start and 6 more for an end. That
alone blamed a quiet run for two ranks that were 3% slower, so a rise of under 8% needs 5 more. Where much load moves, a doubtful spell must also
save a fifth of what evening that out would. That rule and the least saving of 3% cost MITgcm's set a point, and cut the blamed runs of
p4est's from 9 to 3 of 148.

**A true term was displaced.** A refit asks who stands out at a term's times. Sometimes that was a third cause, or a long list of noisy
ranks, and the model with it was likelier. The last settling lost such terms for good. A sure term whose ranks no successor has is now fitted again,
and the search goes on if settling let ranks go.

What is true where nothing was planted? Measured noise has slow spells of its own, so a finding there may be right. The benchmark now prices
each such finding by giving its ranks their peers' noise, eight times over, and calls it right only if the two savings agree within 20%. It counts
these runs as blamed all the same.

These are named and also priced, on 600 runs that we tuned on and on 500 from seed 700,000 that we had not seen. The old code was not run on those.

| Noise | Before, tuning runs | After, tuning runs | After, fresh runs | Fresh runs blamed with nothing planted |
|---|---|---|---|---|
| Made up | 97.2% | 96.8% | 96.9% | 0 of 129 |
| The same, windows of four steps | 96.4% | | 96.3% | 0 of 129 |
| MITgcm | 90.7% | 92.0% | 95.6% | 1 of 130 |
| AMReX | 90.9% | 92.5% | 92.7% | 0 of 130 |
| LAMMPS | 89.6% | 92.8% | 91.0% | 1 of 130 |
| The p4est solver | 84.4% | 87.3% | 92.0% | 3 of 130 |

One set of seeds differs from the next by more than most of our changes, so only the first two columns compare. The second is not all of the last code.
In all five blamed runs the noise holds 4.9% or more on those ranks, and in three the price is within 20% of that.

Wrong turns:

- Forbidding the search to find a term twice saved rounds, but made a displaced term's loss final. It may now come back once.
- Counting neighbours' shared noise by the means of long stretches, not by one correlation, still let the upper third of `tidewater`'s
  hosts pass as slow hosts. The rest had been chosen for being low, so they varied too little. A wide set is now dropped if it is raised far less than the
  remaining ranks differ.
- Letting one rank of four count as waiting for a slow group named GROMACS's true cause: 8.8% if dealt out, where GROMACS prints 9.0%. It also
  blamed the clients of a slow I/O server, for the first ticks, once the server's own lead had been taken away.

Most of what is left is weak causes among four to eight noisy ranks, and two causes in one region at the same times, which the values allow to be read
side by side or one on top of the other.
