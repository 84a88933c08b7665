# Naming causes that overlap

## The problem

The [oracle](second-generator.md) learned to draw solvers, climate models, coupled components and pipelines, with up to four causes at once. On the first 300 such seeds, the report named 59% of the causes that cost 4% or more.
Of the savings in a pipeline's single steps 16% were close, and of those among coupled components 46%. Printing the [model of the waits](who-waits-for-whom.md) for the failing runs showed why: it was nearly always one barrier.
One wait for everyone gives the sum of a step's waits whatever the program does, so it wins wherever the true model is not among those tried.

## Partners

A wait that only one group spends time in now has partners among that group's ranks, and teams may lie along any axis.

Our first rule for whose wait it is went by the time alone. But the slowest component hardly waits in the coupler, so that was taken for the other's own, the groups never met, and a run with three causes got an all-clear.
A wait is now a group's own only if work comes before it, and one wait always belongs to all.

The order of the regions was chosen after slow transfers had been allowed, and those explain any wrong order: the rows beside a slow host were blamed for a bad link. It is now chosen before.

## Pipelines

Each stage ends a step one backward pass before the stage in front of it. That ladder shows in each rank's totals, so also in ticks and widened windows. Its height gives the number of batches.

We play the schedule of one forward and one backward pass in turn. The textbook formula for a flow line makes a step follow its slowest stage in full. In this schedule a stage with k others behind it sets only (M − k) / M of the pace,
so with as many batches M as stages the formula would price a heavy first stage several times too high.

| Tried | What went wrong | Now |
|---|---|---|
| The ladder with the most stages | 4 stages of 10 ranks were read as 5 of 8, and 8 stages as 10 and 12 | The most stages among the ladders whose rungs are evenest |
| Any ladder that plain partners do not explain | Coupled components and a climate model became pipelines, and so did one long step | The rungs must hold step by step, and groups with waits of their own are left out |
| A slow link as more work of its stage | Every stage of the pipeline was blamed in all three runs that we looked at | A transfer is shared between the passes as the stage receives them. All three then name the one host |
| A stage's own region counted as layers | A daemon in the model's head was put in `backward` | Only up to twice its usual time is |

A batch of long sequences costs all stages of its pipeline alike, which noise does not. Before that test, the region with the most imbalance was named, and that is the largest region's noise.

## Slow links

| Tried | What went wrong | Now |
|---|---|---|
| The middle rank as the yardstick | A link that serves three hosts of seven moved it | The quickest third is the yardstick |
| Believing all waits' slow ranks at once | Between two barriers the others look just as slow in the next wait, and were blamed for 14% and 18% that saved nothing | One wait at a time, the slowest first |
| Seeking partners beside the link | Its misfit dwarfs that of a wrong grid, so none was found and the model was thrown out | They are sought again in a copy in which the link's time is work |
| Following averaged ticks like widened windows | Waves of waiting from a heavy rank were called slow links in 3 of 57 runs | In ticks a link needs a whole host, and the busiest rank must wait too |

Work was told from a slow transfer by values that pricing did not keep up. Beside a bad link, that halved the saving of even work: 19% was told for 39%.

## Load that moves

A field had to be smooth from one rank to the next, but a front that is one column wide is smooth only from row to row. The distance is now learned. It also had to defeat three fixed patterns, which could be added up,
and three waves add up to any wave that travels. Each moment is now explained by one pattern alone. A median over seven steps wiped out a short day, so quick load gets one over three.

## Detectors and the selector

Detectors now take a constant replay and return candidates, and `causes/selector.cc` takes their time out. They still run in an order, each on what the earlier ones left.
We did not try giving all of them the untouched values.

The clamps in `report/sums.cc` stay. Savings in turn add up under one model, but the headline's cost comes from the exact sums and the savings from decoded values, and hidden waiting, untimed work and ranks that run on are priced apart.
The code that this touches grew from 15,110 lines to 16,849.

## Narrower ranges

| Tried | Result |
|---|---|
| In ticks, even work saves at least the waiting that the busiest rank does not share | Close savings in 57 runs went from 32% to 38%, together with the rule for links above. Kept |
| Taking waiting that widened windows hide for harmless | It can mask a lasting cause: one that saves nothing was promised 5 to 11%. Dropped |

## The score

These are the 160 seeds from 200,000,001 with measured noise, which no change was tuned to, less two of over 2,500 ranks. Only `report` was checked. So few runs fix a share only to some points.

| Before, after | Programs of no particular field (80) | Modelled on real ones (78) |
|---|---|---|
| Runs with a false sentence | 6, 1 | 24, 13 |
| Causes named | 54, 55 of 71 | 81, 100 of 111 |
| Savings that are close | 78%, 79% | 43%, 67% |
| Ranges in single steps that hold the truth | 91%, 91% | 75%, 77% |
| Runs over budget that blame nobody else | 17, 18 of 18 | 21, 19 of 22 |

A range's top is 1.22 times its foot in the median, before and after. Sixteen of the 30 false runs before lacked the sentence that a saving needs the fixes above it, so part of the gain is one of wording.
The aims of 3 false runs in 1,000 and 95% named are far off.

On 32,768 ranks and 128 steps of `tidewater`, a report takes 9.6 to 10.0 core-seconds, where it took 11.2 to 12.5. On 16,320 ranks, which can form over a thousand grids, it was stopped after 38.
Trying one axis at a time brought that to 8.

## Daemons beside uneven batches

Once a daemon's stalls were found, seed 100000319 lost its uneven batches. Stalls on any rank are priced as all that stands
above the low band in their regions, and that took the heavy batches too. We tried three cures, also on 30 other pipelines.

| Cure | That seed | Causes named of 51 | False runs of 30 |
|---|---|---|---|
| None | The batches are not named | 42 | 1 |
| Batches take their part first, and count in full in the order | Two false savings | 42 | 1 |
| Beside batches, frequent stalls must be as long as seldom ones | Right | 37 | 2 |
| **Stalls do not claim the batches' region among their other ones** | Right | 42 | 1 |

**Now** [Facts are measured again, and estimates are worded as such](facts-and-estimates.md). What is left here are estimates that miss, and causes that go unnamed.
