# Facts in the readers

## The problem

Plain use on three programs, public reports and the viewer gave a dozen wrong answers outside the findings' own search. Each came from one of three habits:

- A figure was taken from whatever was at hand, such as the lists, and not from the steps and ranks that the words name.
- A rule that was meant for one odd case dropped ordinary stalls, and nothing said so.
- An estimate or a part was shown as a plain whole.

The rule is now that a fact is measured on what it names, an estimate is worded as one, and a list that is cut short says so.

## Where a rank was ahead

"Mostly in" took the region in which the slowest rank was furthest ahead *among those that listed it*, and gave that the step's whole imbalance. With 100 regions the rank is in few lists.

| Option | Verdict |
|---|---|
| The lists alone, with the tenth place as a bound | Not built. It proves nothing in just the case that failed |
| The report's sample | Not built. It has 16 to 43 steps of a large run, and most ranks lead in none of those |
| Sums for every rank and region in the first pass | Not built. It takes 157 MB for 98,304 ranks, and has only the lists too |
| **Decode that rank in the steps that it led** | Built. Only the rows that are shown pay, each for at most 20 million values or four blocks |

A block that is not read still has bounds: the regions' parts add up to the exact lead, and none passes its region's imbalance. "Mostly" was wrong in itself, since the largest region of `tidewater` has a quarter.
So the column gives the share. In 240 of the oracle's runs no bound and no proved region was false. Of the 142 regions that got "probably", 138 had nine tenths or more of the largest part.
This deleted `Moment::slowest_column` and its two makers.

`main` was listed as uneven because a sampled function also gets what no sample explained. Leaving it out would hide that time. It is now "somewhere inside main" while its figure is within its error,
which is true whether or not the time is its own.

## Stalls that were dropped

We planted stalls in 153 combinations of 4, 64 or 512 ranks, 1.25 to 3 times, 1 to 100 steps, and rarely or often. Three rules that the manual lacked were found.

| Rule | Was meant for | Is now |
|---|---|---|
| A mild jump that one rank in a hundred makes in most steps | A coarse timer | Applied only if the exact lists show such a timer |
| A rise of several steps needs 35% | Load that wanders | Deleted. Its edges must be sharp anyway |
| A mild rise that recurs within 12 steps | A rank that flips between two levels | Deleted |

We expected a flood on real timings. It did not come, and the traces grew by at most 0.3%.

| Episodes | AMReX | MITgcm | Kernels | LAMMPS | p4est | `tidewater` | `noisy` | `front` |
|---|---|---|---|---|---|---|---|---|
| Before | 12,287 | 2,091 | 6,380 | 6 | 222 | 190 | 1,372 | 125 |
| After | 12,928 | 2,431 | 6,713 | 9 | 255 | 190 | 1,375 | 125 |

The greatest common divisor of the times was our first idea for a coarse timer. It was not built, since a time that has passed through a float has none.

Nine tenths of the stalls are listed in 116 of the combinations. Two others have a rise of 1.25 among four ranks, of which 13 in 15 and 3 in 4 are listed.
The other 35 have more stalls than the search takes, or long ones so often that some rank always has one. Those look like load that moves: 35 of 218 are listed where 64 ranks each have six slow steps in 200.
Asking that load never pauses would list about half of them, by arithmetic, and would list the ends of every slow front. It was not built. All 35 now get a note, where 12 had none.

## The worst stall

We thought that only a wide block with no room lost its worst stall. A test showed that nearly every lasting one was lost, on every rung. Each length was planted among 600 brief stalls, in eight runs on each of six budgets.

| Listed, of 48 runs over budget | 1 step | 3 | 8 | 20 | 45 |
|---|---|---|---|---|---|
| Before | 48 | 29 | 7 | 0 | 0 |
| The writer keeps the one with most excess, and searches wide blocks in parts of 192 steps | 48 | 48 | 45 | 41 | 41 |
| The reader takes a spell that tops the exact slowest on both sides | 48 | 48 | 46 | 43 | 44 |
| Its sides leave out the windows that hold the spell | 48 | 48 | 46 | 47 | 48 |
| It must top the slowest of their median step, and not their upper quartile, which brief stalls raise | 48 | 48 | 48 | 48 | 48 |

A block's room goes to brief stalls first, since a spell's claim is divided by the square of its length. That stays, but the worst is kept beside them, and a wide block counts it among the bytes that must fit.
Some blocks of the tightest budget are therefore twice as wide. A wide block's search reads each step 1.6 times, against 1.3. The median of the windows, whatever their widths, listed a passing load in one of the oracle's kept runs. The last row adds no episode to `tidewater`, `front` or `hotspots` on 32,768 ranks, where only the lists judge.

## The noise of `diff`

Where collectives cut the steps, long and short ones alternate, and an odd third shifts them against the other run's. Three estimates failed at once: the middle of a part leapt between the two kinds,
single steps were paired with others of the wrong kind, and every long step was a spike. Steps under a tenth of the mean one are now left out, a part's mean stands in for its middle where it is twice as steady,
and a spike must pass nine tenths of all steps. The allowance fell from 18% to 0.5%. The oracle sees 184 of 187 changes of 5%, as before.

Splitting the steps into two kinds by length was not built. It would also split plain wide noise, and then take that for a change.

## Slowdowns

- **Climbs that fall back** fit neither a spell nor a drift, so the last part of one climb was told, with a sixth of the saving. The exact series is now cut at its falls, and the climbs' feet are the yardstick: 8.7 s for 9.0.
  A drift for each climb would have given a dozen findings for one cause.
- **One rank's drift** was in the mean of "all processes". The figures now leave out the ranks that other findings name, if that lowers the rise by 15%, and say so.
  Naming only the regions in which all rose would fail where the drift is in the same region.
- **A count that grew** as much as the time is told, from its exact sums.

## Smaller facts

| Was | Is |
|---|---|
| "May have hung" after any unfinished run | Only if the time could be a hang by the one rule for hangs |
| The note of a hang stayed beside the final tails | Tails of all ranks replace it |
| A hang after the last step was shown by that step, in which the hung rank was the quicker | The viewer shows where the ranks were |
| The card on rebalancing gave one figure | It gives the report's range |
| One group's saving ignored the others | It ends at the work of the busiest other group, and the group's own gain is told beside it |
| "Others waited" was a rank's lead, though nobody need wait for all of it | It is "Over the mean" |
| Undecided time was among the waits of `diff`, and among the viewer's imbalance times | It is named |
| Python scripts were told apart by name | Also by their first 4 kB. The folder would split copies that are staged on each host |
