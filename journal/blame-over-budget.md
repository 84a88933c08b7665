# Whom a run over budget may blame

## The problem

A run over budget should blame no rank that it would not blame at full detail. Of 247 drawn runs, `stragglers` did so in 16. Of 249, `report` did in 23.

## What no rule can give

Over budget, many runs have the same trace. To keep the promise, a reader may blame only the ranks that full detail blames in all of them. Any line between blamed and sound ranks has two runs
close to it, one on each side, that differ by less than the bounds. So the promise costs the ranks near that line, and it cannot hold without some loss of recall.

It can hold by construction only if full detail blames by a *monotone* rule: one that more exact values can make true, but never false. Every test that clears a rank by what the values show breaks that,
since a rough trace cannot show it.

## `stragglers`: one judge for each stall

We had guessed that estimates made the extra stalls. Nearly all were the writer's own, with exact times, which the reader refuted at full detail and could not refute over budget.

| The reader's test | Is now |
|---|---|
| In a run with groups, a stored stall had to be found again, if the values could show it | It must top the most by which its group can have risen |
| At a block's edge, the rank's least time beyond it must not be high | Its most time must not be |
| No stored stall may look like moving load | The writer has asked that of the exact values. The reader asks again only of long stalls, earlier formats and short blocks |
| Rough values have no noise, so mild rises stood out | They must top the exact tenth place by half |

| Draft | Runs of 247 that list another rank | Brief stalls listed in summed windows, of 619 |
|---|---|---|
| Before | 16 | 547 |
| The first two rows | 14 | 547 |
| All four, and no second test for load in short blocks | 1 | 547 |
| With that test, and the tenth place topped by a fifth | 4 | 548 |

The draft with one run listed sunrise in a last block of two steps, of which the writer had seen too little. So the test for load remains there, and it is not monotone.

The worst stall [is now stored on every budget](facts-in-readers.md#the-worst-stall).

## `report`

We read all 23 runs. In 18, every extra rank had a planted cause, which the report at full detail missed, or told as load that moves. Only in five were sound ranks named.
Most of those were the "heaviest" of ranks that differ by degrees under measured noise.

The report's search fits sets to the values and gives each excess to one cause, so it is not monotone. We weighed two ways to make it so, and built neither.

| Way | Against it |
|---|---|
| At full detail, also blame every rank that the bounds prove slower | It would list each rank that a front passes over, in every report |
| Over budget, blame only the ranks that the exact lists prove | A slow host of 16 ranks does not fit in a list of ten |
