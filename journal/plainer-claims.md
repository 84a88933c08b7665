# Plainer claims, and kinds that the blind sets left open

## The problem

After [the gate](one-gate.md), about one fresh run in a hundred of the second generator still had a false statement about what happened. The
[blind sets](blind-trial.md) had left a dozen kinds open, and their programs were lost. The analysis also had to shrink.

We rebuilt those kinds from the journal's descriptions and added others, about 80 simulated situations in all. We also recorded `eddy` and five
runs of LAMMPS on four ranks. None of these is blind, since the code was changed while we read them. Their verdicts are model-labelled.

## What was wrong, by kind

| Seen | Cause | Now |
|---|---|---|
| A constant load in ticks "got steadily slower" | Ticks double in the course of a run, and the gate compared their times | Times are compared in units of the mean tick, for slowdowns too |
| LAMMPS's drifting slab and `eddy`'s patch were "uneven steps", or one fixed set | Four ranks show no shape, and three sets explain any load on them | Among up to 16 ranks, load moves if one or another nearly always leads by twice what the quick ones take. Half the mean let AMReX's noise through, and cost the first generator 3.5 points |
| A slowdown that levels off, or comes in spells, had no finding | Only one spell or a straight climb counted | Any course counts, and "steadily" is said only where it holds. Up to four spells are each dated |
| "The heaviest" were not the heaviest | A set had taken the top of a load that differs by degrees | A set that others come close to is put back. Beside other sets it is "the heaviest of the rest" |
| Load that fills the ranks one by one was five spells with wrong dates | The field lost to one set | Three spells of neighbouring ranks in one region are put back, and tried as a field |
| Ranks that began at different times had one date | They were joined, or fitted as one | They are joined only with equal dates, and otherwise "some of them began later" |
| "Until a regrid", with none, and no rank named | The title was fixed | It "grows and falls back", with its heavy ranks |
| "Slow host" for heavy work | Small regions were not judged, and one region cannot tell | A small region's exact slowest time must be slow too. With one region it is a "slow or overloaded host" |
| Reading in turn in every step, and a manager that works alone, had no finding | Waiting in every step could be for anything | A wait that grows from rank to rank, or follows the region's time, shows it |
| A spell on one host, and then noise all over 32,768 ranks, was a "front" that swallowed the real causes | Its travel was compared with the median width of the heavy ranks | It must travel twice the width that four in five moments keep within |
| A load whose heavy ranks never changed "moved" | Only the totals were tested | The ranks of its path must differ |

## Where the data cannot decide

| Claim | What is said instead |
|---|---|
| A rank's link is slow. One whose partner leaves an earlier wait late has the same values | "Their messages are slow, or those of a rank that they wait for" |
| The size of something brief in widened windows, which is always decoded too low | "At least" |
| Work is uneven in ticks. Ranks that are out of step look the same | "That is tick by tick, so they may only be out of step" |
| The usual time of a slowdown, where steps lost their lists and have no median | Its mean "on average at other times" |

The oracle tests each new sentence for what it says, so the first three are held to less than the sentences that they replace. Part of the gain below
is therefore from saying less. It also got rules for "got slower", for listed steps and for "began later". No other rule or limit was changed.

## The score

These are runs with a false statement about what happened, of `report` alone, with measured noise in a quarter of them.

| Seeds | Before | When first seen | After they were studied |
|---|---|---|---|
| 2,400 from 1,000,001 | 29 | | 16, halfway through |
| 1,500 from 2,000,001 | | 16 | 9 |
| 1,000 from 3,000,001 | | 12 | |
| 1,000 from 4,000,001 | | 10 | |

Four of the last ten are wall times, of runs without a clock. With savings, the account and `stragglers`, 49 of those 1,000 runs had a false statement.

We guessed again that mending the kinds of one batch would empty the next, and it did not: **on fresh seeds the rate is still about one in a hundred.** The gains
are in kinds that this generator does not make. Most of what is left is in traces that a budget
or wide windows made coarse, where decoded values of single steps are off by more than the gate's margins. Without a clock, the wall time of loosely
coupled ranks comes from their decoded sums. Taking 1% off the longest left 2 of 543 runs more than 2% off, in place of 7.

## Taking rules out

Each of 35 rules was turned off in turn, on 600 or 1,000 runs, the unit tests and about 100 kept traces.

| Without | Result | Kept? |
|---|---|---|
| Moving a ratio to the exact mean | No more false statements | No |
| Capping it by the exact longest time | The same, but a fresh run's 64% read as 97% in place of 90% | Yes |
| The test that others wait for slow communication, two tests of paths, a joined cause's region | No change | No |
| The remainder's region from the replay | The exact series of untouched regions tells it in fewer lines | No |
| The search for a field after the sets | The scores were the same, but small patches that move lost their path | Yes |
| The tests of periods, of lasting load, of faint paths and of other regions | 6, 3, 2 and 3 more runs with a false statement | Yes |
| Joining flanks, shared work and equal times; folding sets into stalls; plain spells | Single causes are told as several, or real programs' are missed | Yes |

The causes and the report lost 200 lines net of the mended kinds, where the aim was 450. A table of sentences with named
fields was as long as the code that it would replace, and was not kept.
