# What a fix would save

## The problem

On the [second generator](second-generator.md) only 59% of savings were close, and a third of all runs had a false statement, most of them about a
saving. A table by coupling and kind of trace showed three faults. Even with barriers and single steps only 79% were close, so the saving was often not
that of the sentence. Loosely coupled steps had 63%, so one horizon could not stand for a program's dependencies. And ticks had 30%, with one figure
given where the trace holds none.

Unless they say otherwise, the figures here are from seeds 1 to 700, on which the design was tuned. The findings themselves changed in the same hours,
so only neighbouring figures can be compared.

## The design

1. **The coupling is found by playing it.** The recorded work is played under barriers, teams of consecutive ranks, the groups, and every grid of up to
   three dimensions. After each phase of each step, the partners that best give the recorded waits are kept, which also finds a barrier in every
   twentieth step. The phases are cut at the waits, in the order of the regions, unless barriers in other places fit clearly better.
2. **A pull stands in where the waits cannot be followed,** as in a sample. In each wait a rank gives up that share of its lead, and it is fitted to
   the wall time. It replaces the horizon.
3. **A finding is fixed as its words say:** in its regions and steps, by levelling its ranks, cutting its stalls or evening out its low band.
4. **A saving is one figure only where the replay is the program's very steps.** Otherwise it reaches from 1.39 times less to 1.39 times more, and also
   holds the saving under a looser coupling. That is so in ticks, with a fitted pull, for stalls in widened windows, for findings that overlap, and
   where over 3% of the run is waiting that the replay cannot explain. A range that starts near zero reads "at most".

| After | Close |
|---|---|
| The horizon, with its ranges | 58.5% |
| Fitted couplings and fixes by their words, with no range at all | 68.1% |
| The same, once false findings were checked and the barriers' transfer was mended | 79.2% |
| Ranges | 82.8% |
| No figure for dealing out where its range is over twofold | 85.4% |

The last row gains by saying less: the sentence then has "or less if that work must be dealt out".

On 1,000 fresh runs, seeds 900,001 on, with noise from MITgcm and AMReX in a quarter of them, **81.3% of 1,774 savings were close** and **77 runs had a false
statement**, so both aims are missed. About a third of the savings are ranges.

## What failed

| Tried | Result |
|---|---|
| Keeping what the partners do not explain of each wait as that rank's own transfer, so that the replay meets the record exactly | Loose steps fell from 78% to 71%. Decoded waits are 5 to 7% of a step off even under the true coupling, and that error became time which no fix could remove. Keeping only large ones gave 79% against 82%, and keeping them only where the replay fell short 81% |
| "Nobody" among the partners of every wait | Once chosen, the played clocks drift and it stays the best. Stalls were priced at half |
| Adding a grid's dimensions one at a time | No grid of two dimensions beats a barrier on 6 by 7 by 2 ranks, so the search never began |
| Levelling named ranks in place of the fit's own removal | The first generator fell from 94% to 89% priced, since one cause takes another's share of a rank. The fit's removal alone cost the second generator 3 points. Now the fit goes first, and levelling takes what is left |
| One pull for all ticks | 34% were close with 1, and 38% with 0.3, 0.1 or 0. Barriers and halos err in opposite directions, so it is a range |
| Weights learned from even planes and tried on odd ones | Load in every fourth step was missed. A whole run now uses its own sums, as `export` does |

We guessed that ticks would need their steps recovered, by using an even region as each rank's clock. That was not built: a program with one region has
no such clock.

## Taking rules out

The first generator's shares are named and priced, in 200 runs of 64 ranks, whole or from a sample.

| Without | Whole | Sample | Kept? |
|---|---|---|---|
| Nothing | 96.4, 94.0 | 90.5, 88.9 | |
| Splitting phases | 96.8, 85.7 | | Yes |
| Moving single regions between phases | 96.4, 93.7 | | Yes; a test needs it |
| The shortest wait as a bound on phases; joining phases; leaving out short steps | 96.4, 94.0 | 90.5, 88.5 | No |
| The cost of phases that overrun | 96.4, 94.0 | | Yes, for loose couplings, which that generator lacks |
| Discounting a sample's levels | | 90.5, 88.9 | No |
| A sample's two halves | | 90.5, 88.9 | Yes: without them and the discount, twelve hours of moving load were promised 5% from fixed weights |
| Dates from all moments | | 89.7, 88.1 | Yes |
| Neighbouring planes in a sample | | 89.2, 86.9 | Yes |
| Matching a stand-in's slowest ranks | | 90.5, 88.9 | Yes, unproven: it guards against blaming one rank for others' stalls |

On the second generator nine rules were taken out only together, which cost 2 points: the three deleted rules of the phases, one phase for all waits, a second kind of
partners, open edges, the cap within a tick, and two ways of finding regrids.

## Savings under the budget

At 32,768 ranks the same data gave savings that differed by up to 60% between full detail and the pace of 1 GB. The phases had been chosen with the
shortest decoded wait, which changes when waits are summed. Without it, and with named ranks fixed before load in general, four of seven pairs agree
within 6% wherever both name the cause. One differs by 24% in one cause. In one, a moving load swallows a planted cause at full detail, and the other savings
differ by half. In the last, no cause is named in both.

## Speed

A field was kept as a copy of each region that it touched, 400 MB on twelve hours. It is now one line, and a share for each region. Trying a cause changes
only the phases' sums, and a sample has a quarter fewer planes. The report on twelve hours still takes a fifth longer than the release's, in about as much memory.
A loose coupling was played on one core, which took 3.6 s in all for 4,096 ranks with 14 phases.

## Following the advice

`bench/advice/follow.py` ran on idle machines of 8 cores. The rules were tuned on 3 and 8 ranks, and these are the first runs on 4 and 6. Times are the
shortest of two rounds for `eddy` and four for LAMMPS, whose rounds differ by up to 25%.

| Program | Ranks | Interval promised | Saved | Of the best interval's | Weights promised | Saved |
|---|---|---|---|---|---|---|
| `eddy` | 6 | 4.58 s | 4.56 s | 100% | At most 2.72 s | 0.79 s |
| `eddy` | 4 | 4.41 s | 4.10 s | 100% | At most 2.72 s | 0.59 s |
| LAMMPS | 6 | 1.08 s | 0.94 s | 90% | 0.26 s, said as at most 0.32 | 0.25 s |
| LAMMPS | 4 | 1.52 s | 1.54 s | 96% | 0.81 s, said as at most 1.07 | 0.49 s |

A trace cannot see where load lies inside a rank, so for load that moves the weights then had only a bound. Rebalancing is advised if it saves a quarter of
what weights leave, or two thirds where no moving load was named. MITgcm's lingering noise gives it under a tenth.

## Corrections to the oracle

No limit was changed.

- Evening out a field kept a stall that an earlier fix had removed, and so made a spike of its own.
- A saving "less its own cost" was compared with one that had paid that cost.
- Stalls on named ranks were fixed by levelling those ranks in every step, though the sentence speaks only of stalls.
- A slowdown was scaled by the median rank, though the sentence gives the mean.
- Levelling named ranks also removed their lingering noise. They now get a peer's.

## Ranges from what the trace cannot tell

The false statements had stopped falling rule by rule, so all 39 false runs of 600 were sorted by cause. 14 had a slow transfer on a few ranks, 11 had
findings that share ranks, 9 were in ticks, and 5 were various. A range is now built in one place, from three things.

1. **Two couplings,** the fitted one and a looser one. In ticks the looser one is no coupling at all if the ranks finished apart.
2. **Two readings of a set:** its words, which level its ranks to the median peer, and its fit. The words are what the second generator tests, and the
   fit is what the first one tests. Where sets share ranks the figure and the order are the fit's, and the range holds both however far apart they are.
3. **The waiting that nothing explains.** Under a barrier, one rank's slow transfer gives the very values of a transfer that all have, and no fix of
   the work saves anything beneath it. The least saving is multiplied by the square of the share of waiting that the replay and a steady transfer
   explain. Waiting that falls as a step's imbalance rises counts as unexplained, since only such a rank makes that.

A range within 15% is one figure, and any other is widened to twofold. The rows are cumulative, on seeds 1 to 1,000.

| After | Runs with a false statement | Findings' and remedies' figures missed |
|---|---|---|
| Before | 66 | 276 of 1,723 |
| Sets priced by their words alone | 57 | 243 of 1,693 |
| Both readings, three couplings and the unexplained waiting, all at full width | 52 | 285 of 1,711 |
| Stalls take their part before lasting sets, also in the oracle | 50 | 266 of 1,710 |
| A set is levelled to the median peer's total, not the heaviest's | 44 | 239 of 1,739 |
| Slowdowns and turns have no doubt; less of it in windows and ticks; weights get two figures | 36 | 204 of 1,799 |
| Waiting that falls as imbalance rises; no claim about single steps in ticks | 28 | 219 of 1,797 |

Following the fit where sets share ranks then cost 11 of 1,267 figures. Without it the first generator lost 1 to 3 points, and two tests failed.
Before, 97% of findings had one figure or a range within twofold; now 96% have, on seeds 1 to 700.

On 1,000 runs from seed 7,300,001 that nobody had seen, **48 had a false statement**, 39 of them about a saving or the account, and **86.6% of 1,803
savings were close**. Both aims are still missed. The first generator's priced shares are within two points of 3bb600d's under four noises. Under
AMReX's they are 3.3 lower, and 1.7 of that is causes that are no longer named.

| Tried | Result |
|---|---|
| The fit's figure and order for every set | 33 false runs against 28, and 25 more misses |
| The fit and then levelling as the second reading | No better on the first generator, and three points worse under p4est's noise |
| No coupling at all as a third case in ticks | It makes fixed weights two to nine times too high. It is right only where ranks finish apart |
| The slope of recorded on played waiting, as the share that a fix saves | Spikes in a wait put it anywhere from -10 to 23 |
| All waiting over the shortest transfer as hidden | MITgcm and AMReX would get only "at most" |
| Ranges for every saving | 8 fewer misses in 966, and 783 good single figures lost |

### Weights

The exported weights do what the advice says, but the promise supposed that a rank's load is spread over its cells. On `eddy` it is a spot, which a cut
moves to another rank almost whole. Moving load therefore gets a second figure, for which each rank gives up only of its work at rest. These are single
trials of two rounds on 4 ranks of a busy machine.

| Program | Weights promised | Saved | Interval promised | Saved | Of the best interval's |
|---|---|---|---|---|---|
| `eddy` | 2.36 s, down to 0.28 s for a spot | 1.11 s | 3.87 s | 3.54 s | 97% |
| LAMMPS | 0.74 s | 0.73 s | 1.61 s | 1.69 s | 88% |

The two figures hold `eddy`'s saving between them, but neither is within 20%. A trace does not show how large a spot is.

### Speed

Neighbours are now played with vectors, candidates for the coupling are thinned on a few planes first, fixes and intervals are tried side by side, and a
replay is played once for each state. On 4,096 ranks with 14 phases, the report took 4.8 to 6.2 s against 11.0 to 12.4 s, in turns on 8 cores that
other work shared. Each single replay still runs on one core.

### Changes to the oracle

- Levelling a lasting set also removed the stalls that fell on its ranks, though another finding told of them. A set that was 11% slower so had a
  true saving of 23% of the run. Stalls on no particular ranks now take their part first.
- "At most" for weights, which was tested on one side, is gone. Both new figures are tested as savings.

## What is left

A transfer that is slow on one rank from the start, beneath noise with heavy tails, shows only in the first step. Nothing tells it from a skewed start.
In ticks, delays inside a wait look like uneven work, and over a third of the figures miss.

In ticks of a sampled program, a rank that is slower in every function is priced only in those that its finding names. On Gerris that gave 4.5 to 8.6 s
for a true 12.

**Now** [Facts are measured again, and estimates are worded as such](facts-and-estimates.md). What is left here are estimates that miss.
