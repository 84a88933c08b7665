# Giving the right answer

## The problem

"Load balance 0.70" does not say what to fix. The first report read total work and the ten slowest
through a list of special cases: the lists named suspects, and one tile confirmed a slow host. It got
16 of 52 generated runs right. A fixed slow set of more than ten ranks "kept changing", phases that
cancel were called good, and one cause took all the cost. On the measured MITgcm run it never said
that 77% of the time was spent in MPI.

## The model

1. **Phases** come from the waits. A wait and the regions before it add up to the same on all ranks,
   and the phases' slowest times add up to the step.
2. **A cause is who x where x when.** Ranks and steps are fitted by one function: a set is worth its
   members' evidence less the cost of naming it. So hosts, strides, ranges and periods win over lists
   even where noise hides single members, with no rule for each.
3. **Its price** is the time saved by replaying the steps without it, after the causes above it.
4. **The rest** is split into what lasts, what moves and noise.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What to decode of a 12-hour run | Each rank's level in every block; or whole steps of a few blocks | Whole steps. Levels at a tenth of the cost would still be 5.6 G values, over the 2 s by themselves, and a price needs single steps' noise: the slowest of 32,768 is four deviations over the mean. The exact tallies choose 57 steps in 7 blocks, and say which stands for each other step. We did not build the first |
| Taking a cause out | Subtract what was measured in each step; or scale by one factor | One factor, with a cap, once [all are fitted](fitting-causes.md). Measured amounts swallowed whatever another cause added to the same ranks. Ticks of the clock still use measured amounts, since a tick's work depends on the waiting in it |
| The saving | The excess vanishes; or it is dealt out | Both are given. On `eddy.c` the first predicted 1.01 s and the second 0.76 s, for a true 0.73 s, so where the peers are nearly idle only the second is |
| Phases | Fit the steps' lengths; or match regions to waits | Both. Steady steps fit many partitions alike, and the match fails where one wait region ends several phases |
| A step inside a widened window | Share in proportion to the sums; or give each rank's distance from the mean to the steps whose ranks lay furthest apart | The second, so that a periodic set of over ten ranks stays in its own step. With windows of four steps it named and priced 95.7% of 510 causes, and the first 94.1%. Exports now use the second too, corrected by the tiles' strip means: 96.7% of 758 other causes against 96.4% without those, and the same error on MITgcm's single steps (1.40% against 1.41%). Taking the ranks' mean from the decoded tile, not the exact sums, gave 95.6% |

## Evidence

`bench/causes` plants up to three causes over phases, groups and noise, and knows what removing each
saves. These are 500 runs from seed 100,000 with the first search, which took each cause out for good.
[fitting-causes.md](fitting-causes.md) has the search that replaced it.

| Noise, windows | Causes worth 3% | Named | Also priced within 20% | Runs without a cause that got blame |
|---|---|---|---|---|
| Made up, 0.5 to 3% | 674 | 95.7% | 92.7% | 0 of 123 |
| The same, windows of four steps | 675 | 94.2% | 90.7% | 0 of 123 |
| Measured, MITgcm | 402 | 86.1% | 82.3% | 0 of 122 |
| Measured, AMReX | 402 | 88.1% | 83.8% | 0 of 122 |
| Measured, LAMMPS | 565 | 85.3% | 81.4% | 7 of 122 |
| Measured, the p4est solver (200 runs) | 150 | 82.7% | 74.7% | 8 of 50 |
| Made up, 32,768 ranks (100 runs from seed 40,000) | 128 | 93.0% | 89.1% | 0 of 27 |

The aim was 95% named and priced within 20%. Naming reaches it with made-up noise; pricing and measured
noise do not. Most wrong prices that we looked at are of two causes on the same ranks, where the
trace cannot say whether they add or multiply, or of a wrong phase in a run with two groups. Most
misses under measured noise, which is 20% a step in MITgcm, are weak causes inside its range. A second
generator, written apart from ours and with waits for neighbours, gave 126 of 128 named and priced on fresh seeds.

`bench/predictions.py` makes three real fixes. In six runs on an idle machine the prediction was off
by -2 to +8% for `eddy.c`, and by -13 to +5% for a core shared with a busy loop. For LAMMPS's
`fix balance` it was off by -13 to +8% in five, and by -54% in one, whose first finding was a drift of
rank 0 alone. A later trace split the same way, into ranks 0 and 1; such halves are now one finding. Two others called the overload periodic, so a short
period in ticks now counts as always; that change has not been measured on the idle machine.

## Wrong turns

- Noise was judged from one step to the next. Measured noise lingers (a correlation of 0.5 to 0.9),
  and 16 of 52 runs without a cause got blame under that of the p4est solver. A cause must now exceed
  what the peers' own noise gives over a spell of its length.
- Sets were split by their ranks' total work, to part two causes that look alike in one region. That
  cut up every cause that another overlapped. They are now split only by growth within the region.
- The median of the peers looked safer than their middle half, and doubled the false findings under
  skewed noise (19 to 44 in 200 runs).
- On real runs with load that is uneven all over, the search found ten slices that each hid the next.
  Past five causes, only those that matter in spite of the rest are kept.
- The stages of a pipeline each wait in a place of their own, which read as slow links.
- With ticks shorter than the program's step, the quick ranks were blamed for "periodic work".
- An overload was joined to a lost core of the same rank, and vanished. A busy machine showed it.
- From the first report: load that is dealt anew at each regrid sometimes climbs three times in a row
  and then falls, so growth needs sudden rises to be rare.
