# Facts, estimates, and one last pass

## The problem

Three rounds of [mending seed by seed](the-last-pass.md) left 24 false runs in 1,000, which broke 25 different rules. Large runs were worse, and the oracle never saw them: they are searched in 16 to 43 steps, and every figure came from those steps too.
A set of ranks is chosen because it is high there, so there it seems higher than it is. On 32,768 ranks, a set that took 4.0% longer "took 7.4% longer throughout". In the oracle the worst was 11% for 1.1%.

And most false sentences were savings and diagnoses, which no trace can prove. They were worded just as the sums were.

## The rule

A *fact* says who, where, when or how long, and is measured on the steps that it names. An *estimate* says "probably", and the manual gives its rate.
The oracle counts a false statement as a false fact unless both its rule and its words call it an estimate. It still counts all false statements as before, so the wording alone improves no old score.

| Kind of sentence | Is | Tested in the last pass by |
|---|---|---|
| "took N% longer than the others", and its like | Fact | The means of both sides in all named steps, corrected by the exact sums and lists |
| "throughout", "steadily slower", "began to grow", "began later" | Fact | The quarters of that series |
| "every N steps", "each does so about every" | Fact | The named steps against the others. In ticks, the distances between rises |
| "in N steps among", "lost about D at a time" | Fact in steps of work; else an estimate | Each rank's rise over the middle one and over its own usual time |
| "most of all in", "some of the loss is in" | Fact | The two sides region by region, or with no ranks the exact imbalance |
| "the heavy ranks are", "moves from rank to rank" | Fact | The ranks' totals at each stop, and over all steps |
| The length of a run without a clock | A bound, and an estimate | The levels of all blocks |
| Savings, the split of the waiting, links, turns, pipelines, stays, and all that is "apart from" other findings | Estimate | Only their sums, against the run's |

## Options

| Option | Result |
|---|---|
| Only the wording | On the first 915 runs, 5 of 459 that were decoded whole still had a false fact, and 21 of 456 large ones |
| Measuring only the means again, as a first patch did | False large runs fell from 50 to 38 of 405. "Throughout", periods and counts of steps stayed those of the sample |
| **Reading the named steps again for every kind** | 1 of 500 and 3 of 499. Mending those four kinds left none |
| Stored sums for each rank | Not built. Sums over 4,096 steps would give a mean, but no quarter, period or count of steps |
| Using the sample where it is whole | Not built. It would save a small run one decoding, but the oracle would then test other code than large runs use |
| Ranges from the stored bounds | Not built. A bound is 2% of a window's maximum for each region, which is more than most findings' excess. So a comparison's figures are measured, and are no proof |

A finding is read in at most 2.7 billion values, or eight blocks. Beyond that it says in how many steps it was measured, which keeps the sentence true at a fixed cost.

## What it replaced, and what it did not

`report/audit.cc` and its ten checks are gone. So are the gate's corrections of figures, periods, regions and late starts, and its second reading of a path's habit. The fitting of savings to the run's sums moved to the end, so nothing changes a finding after the pass.

Three things stayed that were meant to go.

- **The gate**, now `screen`. It decides which candidates are causes at all, and each price depends on the others, so it must come before the pricing. It sets no figure that a reader gets.
- **The clamps** of `sums.cc`. Savings come from decoded values and the headline's cost from exact sums, and the manual promises that they agree.
- **Three rules on diagnoses**, in `check_diagnosis`. We deleted the one on what widened windows leave in another finding's region, and an old seed turned false again.

The analysis grew by about 900 lines. It did not shrink.

## Four deletions

Delays that pass on, plain spells, the joining of causes and lasting differences each seemed idle in the oracle. We [turned all four off together](../experiments/four-deletions/README.md).

| 500 runs, decoded whole | With them | Without |
|---|---|---|
| Runs with any false statement | 13 | 15 |
| Large causes named | 88.9% | 87.9% |
| Ranges that hold | 94.5% | 94.6% |
| Unit tests that fail, of 209 | 0 | 11 |
| Further scripts that fail, of 117 | 0 | 7 |

The oracle hardly notices, but those tests are real programs' traces and their like: an ocean with land, stalls that pass among neighbours in ticks, a spell beside a lost core. All four stay.

## Two workloads that had got worse

Neither trace was at hand, so both were rebuilt from their descriptions, and run with releases 1.4.0 and 1.4.1.

**Particles that pile up, and change ranks at each regrid.** Load without a shape over the ranks was never a field before the search for sets, so both releases cut it into one overload for each regrid. Release 1.4.1 added three things that made that worse. We found them by comparing the answers and printing each model's saving, and did not bisect.

| Change in 1.4.1 | Effect | Now |
|---|---|---|
| Sets are priced before load in their region | The field hides them, so one that saved 8.6% saved 0.3% | A few ranks that stand far above the rest, and hop, are one field |
| A finding with no sure saving gets half of the others' doubt as its top | 0 to 13.9% for a cause that saves 2.0% | In single steps that top ends at its ranks' own excess |
| Unexplained waiting may be a rank's own transfer | The pile's partners seemed to have slow links, and a saving of 20% became 9.4 to 21.8% | Such stays count for nothing if they are on other ranks in nearly every span |

A regrid was also missed where noise changed nine of the ten slowest in every step. Only the leading ranks count now. The oracle's piles went from 8 to 11 of 12 named.
The rule for hopping is off in ticks, where it took long stalls for load. There piles are still told as stalls.

**A band of daylight among 700 regions.** We did not find the change that lost it. In 91 drawn climate models, 1.4.0 named no daylight that 1.4.1 missed, and missed 14 that it named. Fourteen other traces, some over budget, got the same findings from both.
But neither release named daylight that costs 6% and is spread over four small regions. Its heavy ranks had to lie 5% over the mean of *all* work. That is now 2.5% where a field has no one region. Whether that is the lost case is not known.

## Other kinds that were mended

| What was wrong | Now |
|---|---|
| A final restart file made a fixed load move | A quarter of a path's stops must be on other ranks |
| Pauses of different ranks in different layers of one step were priced as the longest alone: 41 s for 63 | They add up where the waiting follows their sum. The account still calls that part "communication or other waiting" |
| Among 180 small regions, eight "may run in turn" by chance | Without a queue, a region with many lookalikes is not suspected |
| A change in the timeline left a hang out in silence | It says so |
| A region of one group was 7% off in the tables, since what decoding took from it went to the other groups | It stays with the group as far as its bound allows. A row that is narrowed is marked |
| Ranks that began a part early made 30% "outside any region" | That time is their work and waiting |
| With 100 regions, `tidewater`'s load got no word of its cells | They explain a third, since the added regions have meshes of their own, and the finding says so |

That trace had also been told to see whether the machine is noisy. This went with the first version of the pass, which gave the run its true length, where it had been 10% short. We did not trace it further.

## The score

Each set has 700 plain programs, 200 with mishaps and 100 wide ones, and half of it is searched as a large run. Each cell gives those searched whole, and then the large ones.

| First seed | Code | False fact | Any false statement | Saving off twofold | Named | Ranges that hold | Width |
|---|---|---|---|---|---|---|---|
| 680,000,001 | The wording alone | 5, 24 | 15, 54 | | 88.9%, 71.4% | 94.5%, 85.9% | 1.25, 1.95 |
| The same | Mended on these runs | 0, 0 | 13, 41 | 4, 21 | 88.9%, 72.0% | 94.5%, 86.2% | 1.25, 1.95 |
| 695,000,001 | Fresh, with the printed tables | 4, 2 | 15, 43 | 7, 17 | 88.3%, 72.2% | 94.0%, 89.5% | 1.32, 1.68 |
| 697,000,001 | Fresh again, with `stragglers` and `diff` too; 996 runs | 5, 4 | 22, 52 | 10, 26 | 86.2%, 72.5% | 94.5%, 86.6% | 1.28, 1.62 |

So false facts fell from 29 in 1,000 to 6 and 9. **The aim of 3 is missed**, and so, narrowly, are those of 95% of ranges and 88% of causes. We did not widen the ranges to reach 95%.

Three of the first six were the oracle's mistakes: it compared dead ranks, and misread one sentence. The other three, and seven of the next nine, have been mended and are in `tests/test_oracle_facts.py`. No fresh set was scored after that.
In the eighth, ticks make a region of every third step look like a regrid. That is a diagnosis, so it now has a sentence of its own that says "probably", and is as wrong as before.
In the ninth, `stragglers` listed four steps of a stall of seven, whose last three lay in a rise of all ranks. Both searches pass over steps that are slow for all, so that steps of unequal length are compared with their like, and so the stall seemed to have ended.
Now one test, `Spell::falls_to`, holds every long spell against the very next steps on both sides: by its rank's decoded values, or by the exact mean where nothing is decoded.

The pass makes large runs nearly as true in their facts, and no better in their estimates. They still name fewer causes, and their savings are off twofold over twice as often.

**The cost** was not timed. The pass decodes up to 2.7 billion values for each span that findings name, which by the speed of decoding is about five processor seconds. A large run without a clock also reads the levels of every block.
